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
  waiting_.push_back({std::move(call), std::move(shards), std::move(on_result), simulation_.get_time(),
                      costs_.sector_count});
  if (!is_scanning_) {
    start_sector();
  }
}

void ScanModel::start_sector() {
  for (; !waiting_.empty() && running_query_count_ < kMaxRunningQueryCount; waiting_.pop_front()) {
    running_query_count_ += waiting_.front().call->queries->size();
    running_.push_back(std::move(waiting_.front()));
  }
  is_scanning_ = !running_.empty();
  if (is_scanning_) {
    machine_.run_scan_step(compute_pass_cost() / costs_.sector_count, [this] { finish_sector(); });
  }
}

Seconds ScanModel::compute_pass_cost() const {
  std::map<ShardId, std::pair<size_t, bool>> passes;  // The query count, and whether a query is far.
  Seconds cost{};
  for (const Submission& submission : running_) {
    size_t query_count = 0;
    bool has_far_query = false;
    for (uint32_t index = 0; index < submission.call->queries->size(); ++index) {
      if (submission.call->is_cancelled(index)) {
        continue;
      }
      const ScanQuery& scan = (*submission.call->queries)[index];
      ++query_count;
      has_far_query |= scan.query->is_far;
      // The shards of a request share one distance limit.
      const double shard_k = scan.k / static_cast<double>(submission.shards.size());
      cost += (scan.query->is_far ? costs_.far_query : costs_.query) * scan.query->cost_factor *
              submission.shards.size() *
              (scan.max_distance ? costs_.radius_factor : std::pow(shard_k / 10, costs_.k_exponent));
    }
    for (const ShardId shard : submission.shards) {
      passes[shard].first += query_count;
      passes[shard].second |= has_far_query;
    }
  }
  for (const auto& [shard, pass] : passes) {
    cost += costs_.pass * (1 - std::pow(1 - costs_.pass_share_of_one_query, pass.first)) +
            (pass.second ? costs_.far_pass : Seconds::zero());
  }
  return cost;
}

void ScanModel::finish_sector() {
  running_.remove_if([this](Submission& submission) {
    if (--submission.remaining_sector_count != 0) {
      return false;
    }
    running_query_count_ -= submission.call->queries->size();
    for (uint32_t index = 0; index < submission.call->queries->size(); ++index) {
      submission.on_result(index);
    }
    return true;
  });
  start_sector();
}

}  // namespace driftless::latency
