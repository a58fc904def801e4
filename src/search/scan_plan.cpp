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

uint32_t compute_text_count(const SearchJob& job, double peer_share) {
  return compute_rare_count(job.get_text_count(), peer_share, kMaxFetchProbability) - 1;
}

bool should_reply_with_texts(const SearchJob& job, ReplicaChoice choice, bool prefers_fetch) {
  const RouteTable& routes = job.get_scan_routes();
  const auto scanned_count =
      static_cast<double>(job.slice ? job.slice->shards->size() : routes.shards.size());
  const double peer_share = std::min(
      1.0, compute_usual_share(routes, choice) * static_cast<double>(routes.shards.size()) / scanned_count);
  const double max_amplification =
      choice == ReplicaChoice::kSpread ? kMaxSpreadTextAmplification : kMaxTextAmplification;
  // An aggregator's fetches share messages, while the requesting gateway would need about one for each text.
  return routes.is_aggregation_tier ||
         compute_text_count(job, peer_share) <=
             (prefers_fetch ? 1 : max_amplification) * job.get_text_count() * peer_share;
}

}  // namespace

ScanPlan plan_scan(TimePoint now, const SearchJobPointer& job, ReplicaChoice choice, bool prefers_fetch) {
  const uint32_t previous_hit_count = job->request->cursor ? job->request->cursor->hit_count : 0;
  return {.job = job,
          // To collapse by field, the merge needs the hits of the previous pages too, since their values may
          // recur after the cursor on another peer.
          .k = job->request->is_collapsed()
                   ? std::min(job->request->k + previous_hit_count, kMaxCollapsedHitCount)
                   : job->request->k,
          .text_count = previous_hit_count == 0 && should_reply_with_texts(*job, choice, prefers_fetch)
                            ? std::min(kMaxTextCount, job->get_text_count())
                            : 0,
          .deadline = job->deadline - (job->deadline - now) / kFetchReserveDivisor,
          // Every peer may hold a passage of each collapsed hit.
          .may_reduce_k = !job->request->is_collapsed()};
}

ScanPlan plan_peer_scan(ScanPlan plan, double peer_share) {
  if (plan.may_reduce_k) {
    plan.k = std::min(plan.k, compute_rare_count(plan.k, peer_share, kMaxRepetitionProbability));
  }
  plan.text_count = std::min(plan.text_count, compute_text_count(*plan.job, peer_share));
  return plan;
}

Result<ScanPlan> plan_repeated_scan(TimePoint now, const ScanPlan& previous) {
  if (previous.k == kMaxCollapsedHitCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "collapse by field pages through at most {} hits: narrow the filter",
                      kMaxCollapsedHitCount);
  }
  ScanPlan plan = plan_scan(now, previous.job, ReplicaChoice::kFewestNodes, /*prefers_fetch=*/false);
  const SearchRequest& request = *plan.job->request;
  plan.k = request.collapse_field.empty() ? request.k : std::min(2 * previous.k, kMaxCollapsedHitCount);
  plan.may_reduce_k = false;
  return plan;
}

ScanPlan plan_late_scan(const ScanPlan& plan, double peer_share, std::optional<uint32_t> kth_distance) {
  ScanPlan late_plan = plan_peer_scan(plan, peer_share);
  if (kth_distance) {
    // Few hits lie within that distance, and most of them win.
    late_plan.max_distance = kth_distance;
    late_plan.text_count = std::min(kMaxTextCount, plan.job->get_text_count());
  }
  return late_plan;
}

}  // namespace driftless
