#include "latency_simulator/servers/scan_model.h"

#include <map>

namespace driftless::latency {
namespace {

constexpr size_t kMaxRunningQueryCount = 320;
constexpr Seconds kMaxQueueingDelay = 100ms;

}  // namespace

bool ScanModel::is_overloaded() const {
  return !waiting_.empty() && simulation_.get_time() - waiting_.front().arrival_time > kMaxQueueingDelay;
}

void ScanModel::submit(ScanCallPointer call, std::vector<ShardId> shards, ResultCallback on_result) {
  waiting_.push_back({std::move(call), std::move(shards), std::move(on_result), simulation_.get_time()});
  if (!is_scanning_) {
    costs_.pass == Seconds::zero() ? start_queries(0) : start_pass();
  }
}

Seconds ScanModel::compute_query_cost(const Submission& submission, uint32_t query_index) const {
  if (submission.call->is_cancelled(query_index)) {
    return {};
  }
  const ScanPlan& plan = (*submission.call->request.plans)[query_index];
  const Query& query = *get_query(plan);
  // The shards of a request share one distance limit.
  const double shard_k =
      (plan.limits.max_document_count == 0 ? plan.limits.k : plan.limits.max_document_count) /
      static_cast<double>(submission.shards.size());
  return costs_.query * query.cost_factor * std::max(submission.shards.size(), costs_.min_shard_count) *
         (submission.call->get_max_distance(query_index) != UINT32_MAX
              ? costs_.threshold_factor
              : std::pow(shard_k / 10, costs_.k_exponent));
}

void ScanModel::start_queries(uint32_t first_index) {
  is_scanning_ = !waiting_.empty();
  if (!is_scanning_) {
    return;
  }
  const size_t query_count = waiting_.front().call->request.plans->size();
  const uint32_t end_index = std::min(query_count, first_index + machine_.get_core_count());
  Seconds cost{};
  for (uint32_t index = first_index; index < end_index; ++index) {
    cost += compute_query_cost(waiting_.front(), index);
  }
  machine_.run_scan_step(cost, [this, end_index, query_count] {
    if (end_index == query_count) {
      waiting_.front().on_result();
      waiting_.pop_front();
    }
    start_queries(end_index % query_count);
  });
}

void ScanModel::start_pass() {
  for (size_t query_count = 0; !waiting_.empty() && query_count < kMaxRunningQueryCount;
       waiting_.pop_front()) {
    query_count += waiting_.front().call->request.plans->size();
    running_.push_back(std::move(waiting_.front()));
  }
  is_scanning_ = !running_.empty();
  if (is_scanning_) {
    machine_.run_scan_step(compute_pass_cost(), [this] { finish_pass(); });
  }
}

Seconds ScanModel::compute_pass_cost() const {
  std::map<ShardId, size_t> query_counts;
  Seconds cost{};
  for (const Submission& submission : running_) {
    size_t query_count = 0;
    for (uint32_t index = 0; index < submission.call->request.plans->size(); ++index) {
      query_count += submission.call->is_cancelled(index) ? 0 : 1;
      cost += compute_query_cost(submission, index);
    }
    for (const ShardId shard : submission.shards) {
      query_counts[shard] += query_count;
    }
  }
  for (const auto& [shard, query_count] : query_counts) {
    cost += costs_.pass * (1 - std::pow(1 - costs_.pass_share_of_one_query, query_count));
  }
  return cost;
}

void ScanModel::finish_pass() {
  for (Submission& submission : std::exchange(running_, {})) {
    submission.on_result();
  }
  start_pass();
}

}  // namespace driftless::latency
