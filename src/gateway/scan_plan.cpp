#include "gateway/scan_plan.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

namespace driftless {
namespace {

// A repeated scan doubles a search's latency, so it has to stay far out of the 99th percentile.
constexpr double kMaxRepetitionProbability = 2e-4;
// Of a search that needs a fetch after the aggregators' replies, which adds one round trip.
constexpr double kMaxFetchProbability = 0.05;
// Extra hits that usually take a collapsed scan past the texts that tie with the k-th or with the cursor.
constexpr uint32_t kTieSlackCount = 4;
constexpr uint32_t kWideningFactor = 8;
constexpr uint32_t kMaxNodeK = 65536;
constexpr size_t kMaxBatchHitCount = 2560;
constexpr size_t kMaxBatchRequestBytes = size_t{1} << 20;

// Returns the least count, up to k + 1, such that some node holds that many of the top k with at most
// max_probability. A node's count is binomial, and a union bound covers the 1 / node_share nodes.
uint32_t compute_rare_count(uint32_t k, double node_share, double max_probability) {
  if (node_share > 0.5) {
    return k + 1;
  }
  double probability = std::pow(1 - node_share, k);  // Of exactly `count`.
  double tail_probability = 1;                       // Of at least `count`.
  uint32_t count = 0;
  for (; count <= k && tail_probability > max_probability * node_share; ++count) {
    tail_probability -= probability;
    probability *= node_share / (1 - node_share) * (k - count) / (count + 1);
  }
  return count;
}

}  // namespace

ScanPlan plan_scan(std::shared_ptr<const SearchRequest> request, const Code& code, double max_node_share) {
  // Every node may hold a copy of each of the top k texts.
  const uint32_t node_k =
      request->collapse
          ? std::min(kMaxNodeK, request->k + kTieSlackCount)
          : std::min(request->k, compute_rare_count(request->k, max_node_share, kMaxRepetitionProbability));
  return {std::move(request), code, node_k};
}

uint32_t compute_text_count(uint32_t k, double max_slice_share) {
  return compute_rare_count(k, max_slice_share, kMaxFetchProbability) - 1;
}

Error make_tie_error() {
  return {
      ErrorCode::kInvalidArgument,
      fmt::format("collapse is true, and about {} or more distinct texts on one node have the same distance",
                  kMaxNodeK)};
}

bool widen_scan(ScanPlan& plan) {
  if (plan.node_k == kMaxNodeK) {
    return false;
  }
  plan.node_k = plan.request->collapse ? std::min(kMaxNodeK, kWideningFactor * plan.node_k) : plan.request->k;
  return true;
}

BatchLimit::BatchLimit(std::span<const ScanPlan> first_plans, TimePoint first_deadline)
    : latest_deadline_(first_deadline + (first_deadline - Clock::now()) / 4) {
  try_add(first_plans, first_deadline);
}

bool BatchLimit::try_add(std::span<const ScanPlan> plans, TimePoint deadline) {
  for (const ScanPlan& plan : plans) {
    hit_count_ += std::max(plan.request->k, plan.node_k);
    request_bytes_ += plan.request->query.size() + plan.request->filter.size();
  }
  return deadline <= latest_deadline_ && hit_count_ <= kMaxBatchHitCount &&
         request_bytes_ <= kMaxBatchRequestBytes;
}

proto::ScanRequest build_scan_request(SpaceId space, std::span<const ScanPlan> plans) {
  proto::ScanRequest message;
  message.set_space(to_underlying(space));
  absl::flat_hash_map<std::string_view, uint32_t> filter_numbers;
  for (const ScanPlan& plan : plans) {
    const SearchRequest& request = *plan.request;
    proto::ScanQuery& query = *message.add_queries();
    query.set_code(plan.code.data(), plan.code.size());
    query.set_k(plan.node_k);
    query.set_text_count(plan.text_count);
    query.set_collapse(request.collapse);
    if (request.cursor) {
      // A text's smallest ID may be on another node, so only the merge can place it relative to the cursor.
      query.set_after_distance(request.cursor->distance);
      query.set_after_id(request.collapse ? "" : request.cursor->id);
    }
    if (!request.filter.empty()) {
      const auto [entry, is_new] = filter_numbers.try_emplace(request.filter, message.filters_size() + 1);
      if (is_new) {
        message.add_filters(request.filter);
      }
      query.set_filter_number(entry->second);
    }
  }
  return message;
}

}  // namespace driftless
