#include "search/scan_plan.h"

#include <algorithm>
#include <cmath>

#include "common/limits.h"

namespace driftless {
namespace {

// Of each guess. A repeated scan doubles a search's latency, so it has to stay out of the 99th percentile.
constexpr double kMaxRepetitionProbability = 1e-3;
// Of a search that needs a fetch although its replies had texts.
constexpr double kMaxFetchProbability = 0.02;
// Without a threshold, replies have texts only if all together have at most 2 k and this many. A fetch costs
// about as much.
constexpr double kMaxSpareTextCount = 40;

// Returns the least count, up to k + 1, such that `share` of the passages holds that many of the top k with
// at most max_probability.
uint32_t compute_rare_count(uint32_t k, double share, double max_probability) {
  if (share > 0.5) {
    return k + 1;
  }
  double probability = std::pow(1 - share, k);  // Of exactly `count`.
  double tail_probability = 1;                  // Of at least `count`.
  uint32_t count = 0;
  for (; count <= k && tail_probability > max_probability; ++count) {
    tail_probability -= probability;
    probability *= share / (1 - share) * (k - count) / (count + 1);
  }
  return count;
}

// A union bound covers the 1 / share peers.
uint32_t compute_text_count(const ScanLimits& limits, double share) {
  const uint32_t count = compute_rare_count(limits.k, share, kMaxFetchProbability * share) - 1;
  const bool is_affordable = limits.threshold || count <= (2.0 * limits.k + kMaxSpareTextCount) * share;
  return is_affordable ? std::min({count, limits.text_count, kMaxOrdinaryK}) : 0;
}

}  // namespace

ScanLimits plan_scan(const SearchJob& job) {
  if (job.slice) {
    return job.slice->limits;
  }
  const SearchRequest& request = *job.request;
  // To collapse by field, the merge needs the hits of the previous pages too, since their values may recur
  // after the cursor on another peer.
  const uint32_t previous_hit_count = request.cursor ? request.cursor->hit_count : 0;
  return {.k = request.is_collapsed() ? std::min(request.k + previous_hit_count, kMaxCollapsedHitCount)
                                      : request.k,
          .text_count = previous_hit_count == 0 ? request.k : 0,
          // Every peer may hold a passage of each collapsed hit.
          .may_guess = !request.is_collapsed()};
}

Result<ScanLimits> plan_repeated_scan(const SearchJob& job, const ScanLimits& previous,
                                      std::span<const SearchHit> hits) {
  if (previous.k == kMaxCollapsedHitCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "collapse by field pages through at most {} hits: narrow the filter",
                      kMaxCollapsedHitCount);
  }
  ScanLimits limits = plan_scan(job);
  limits.may_guess = false;
  if (job.request->is_collapsed()) {
    limits.k = std::min(2 * previous.k, kMaxCollapsedHitCount);
  } else if (hits.size() == limits.k) {
    limits.threshold = {hits.back().distance, hits.back().id};
  }
  return limits;
}

// An aggregator needs the search's own k to plan for its nodes.
ScanLimits plan_aggregator_scan(ScanLimits limits, double share) {
  limits.text_count = compute_text_count(limits, share);
  return limits;
}

ScanLimits plan_node_scan(ScanLimits limits, double share) {
  // Few hits reach a threshold, and any that lacked its text would cost a fetch.
  limits.text_count =
      limits.threshold ? std::min(limits.text_count, kMaxOrdinaryK) : compute_text_count(limits, share);
  if (limits.may_guess) {
    limits.k = std::min(limits.k, compute_rare_count(limits.k, share, kMaxRepetitionProbability * share));
  }
  return limits;
}

bool needs_probe(const SearchJob& job, double node_share) {
  const ScanLimits usual_limits{.k = SearchRequest().k, .text_count = 1};
  return job.has_cells && compute_text_count(usual_limits, node_share) == 0;
}

std::optional<HitPosition> guess_threshold(std::span<HitList> sample, double sample_share, uint32_t k) {
  // The hit of this rank precedes the cluster's k-th only if the sample has that many of the first k - 1.
  return find_position(sample, compute_rare_count(k - 1, sample_share, kMaxRepetitionProbability));
}

}  // namespace driftless
