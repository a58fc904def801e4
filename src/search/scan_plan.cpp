#include "search/scan_plan.h"

#include <algorithm>
#include <cmath>

#include "common/limits.h"

namespace driftless {
namespace {

// A repeated scan doubles a search's latency, so it has to stay far out of the 99th percentile.
constexpr double kMaxRepetitionProbability = 2e-4;
// Of a search that needs a fetch although its replies had texts.
constexpr double kMaxFetchProbability = 0.02;
// Nodes add texts to their replies if that reads at most this many for each one that is needed.
constexpr double kMaxTextAmplification = 3;
// With spread scans, a fetch needs three times the messages.
constexpr double kMaxSpreadTextAmplification = 5;
constexpr uint32_t kMaxTextCount = 128;
// A scan leaves the remaining time divided by this to the fetch.
constexpr int kFetchReserveDivisor = 6;

// Returns the least count, up to k + 1, such that some peer holds that many of the top k with at most
// max_probability. A peer's count is binomial, and a union bound covers the 1 / peer_share peers.
uint32_t compute_rare_count(uint32_t k, double peer_share, double max_probability) {
  if (peer_share > 0.5) {
    return k + 1;
  }
  double probability = std::pow(1 - peer_share, k);  // Of exactly `count`.
  double tail_probability = 1;                       // Of at least `count`.
  uint32_t count = 0;
  for (; count <= k && tail_probability > max_probability * peer_share; ++count) {
    tail_probability -= probability;
    probability *= peer_share / (1 - peer_share) * (k - count) / (count + 1);
  }
  return count;
}

// Returns the share of all shards that the busiest peer scans while no replica fails.
double compute_usual_share(const RouteTable& routes, ReplicaChoice choice) {
  if (choice == ReplicaChoice::kFewestNodes || routes.is_aggregation_tier) {
    return routes.max_node_share;
  }
  const auto shard_count = static_cast<double>(routes.shards.size());
  return std::min(routes.max_node_share,
                  std::ceil(shard_count / static_cast<double>(routes.nodes.size())) / shard_count);
}

uint32_t compute_text_count(const SearchJob& job, double scanned_share, ReplicaChoice choice) {
  const double peer_share = std::min(1.0, compute_usual_share(job.get_scan_routes(), choice) / scanned_share);
  const double max_amplification =
      choice == ReplicaChoice::kSpread ? kMaxSpreadTextAmplification : kMaxTextAmplification;
  const uint32_t needed_count = job.get_text_count();
  const uint32_t text_count = compute_rare_count(needed_count, peer_share, kMaxFetchProbability) - 1;
  // An aggregator's fetches share messages, while the requesting gateway would need about one for each text.
  const bool is_worthwhile = job.get_scan_routes().is_aggregation_tier ||
                             text_count <= max_amplification * needed_count * peer_share;
  return is_worthwhile ? text_count : 0;
}

}  // namespace

ScanPlan plan_scan(TimePoint now, const SearchJobPointer& job, ReplicaChoice choice) {
  const RouteTable& routes = job->get_scan_routes();
  const double scanned_share =
      job->slice ? static_cast<double>(job->slice->shards->size()) / static_cast<double>(routes.shards.size())
                 : 1;
  const double peer_share = std::min(1.0, routes.max_node_share / scanned_share);
  const uint32_t k = job->request->k;
  const uint32_t previous_hit_count = job->request->cursor ? job->request->cursor->hit_count : 0;
  return {.job = job,
          // Every peer may hold a passage of each collapsed hit. To collapse by field, the merge needs the
          // hits of the previous pages too, since their values may recur after the cursor on another peer.
          .k = job->request->is_collapsed()
                   ? std::min(k + previous_hit_count, kMaxCollapsedHitCount)
                   : std::min(k, compute_rare_count(k, peer_share, kMaxRepetitionProbability)),
          .text_count = previous_hit_count != 0
                            ? 0
                            : std::min(kMaxTextCount, compute_text_count(*job, scanned_share, choice)),
          .deadline = job->deadline - (job->deadline - now) / kFetchReserveDivisor};
}

Result<ScanPlan> plan_repeated_scan(TimePoint now, const ScanPlan& previous) {
  if (previous.k == kMaxCollapsedHitCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "collapse by field pages through at most {} hits: narrow the filter",
                      kMaxCollapsedHitCount);
  }
  ScanPlan plan = plan_scan(now, previous.job, ReplicaChoice::kFewestNodes);
  const SearchRequest& request = *plan.job->request;
  plan.k = request.collapse_field.empty() ? request.k : std::min(2 * previous.k, kMaxCollapsedHitCount);
  return plan;
}

ScanPlan plan_late_scan(ScanPlan plan, std::optional<uint32_t> kth_distance) {
  if (kth_distance) {
    // Few hits lie within that distance, and most of them win.
    plan.max_distance = kth_distance;
    plan.text_count = std::min(kMaxTextCount, plan.job->get_text_count());
  }
  return plan;
}

}  // namespace driftless
