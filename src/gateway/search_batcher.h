// Collects embedded queries for one tick, and runs them together: scan, confirm, merge and fetch.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "gateway/gateway_context.h"
#include "gateway/scan_plan.h"

namespace driftless {

struct SearchOptions {
  // The least time between two batches. Unset, it grows with the number of nodes that a batch goes to.
  std::optional<Duration> tick;
  // The long-run limit of hedges per request to a node.
  double hedge_budget_ratio = 0.1;
  // Searches are refused while even the fastest ones take longer than this.
  Duration target_latency = std::chrono::milliseconds(40);
};

// The distances of `answer` are as the nodes reported them. Its query code has been confirmed.
struct UnverifiedAnswer {
  SearchAnswer answer;
  TopologyPointer topology;
};

struct EmbeddedSearch {
  ScanPlan plan;
  SpaceId space{};
  TimePoint deadline;
  std::vector<ReplicaName> avoided_replicas;
  // Runs on the cluster loop. After an error, a repeated search may succeed.
  Callback<void(Result<UnverifiedAnswer>)> on_answer;
  TimePoint submission_time = Clock::now();
};

// Use it on the cluster loop only.
class SearchBatcher {
 public:
  SearchBatcher(const GatewayContext& context, const SearchOptions& options);

  void submit(EmbeddedSearch search);

 private:
  struct Batch;

  void flush_pending_searches();
  void start_batch(std::vector<EmbeddedSearch> searches, const TopologyPointer& topology);
  void confirm_codes(const std::shared_ptr<Batch>& batch);
  void repeat_truncated_searches(Batch& batch);
  void fetch_winners(const std::shared_ptr<Batch>& batch);
  static void complete_stage(Batch& batch);
  Duration get_tick() const;

  const GatewayContext& context_;
  const SearchOptions options_;
  HedgePolicy scan_hedge_policy_;
  HedgePolicy fetch_hedge_policy_;
  std::vector<EmbeddedSearch> pending_searches_;  // If not empty, a flush is scheduled.
  TimePoint last_flush_time_;
  size_t last_request_count_ = 0;
};

}  // namespace driftless
