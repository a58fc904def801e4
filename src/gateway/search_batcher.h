// Collects embedded queries for one tick, and runs them together: scan, confirm, merge and fetch.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "gateway/gateway_context.h"
#include "gateway/scan_plan.h"
#include "gateway/search_options.h"
#include "gateway/tick_queue.h"

namespace driftless {

// The distances of `answer` are as the nodes reported them. Its query code has been confirmed.
struct UnverifiedAnswer {
  SearchAnswer answer;
  TopologyPointer topology;
};

struct EmbeddedSearch {
  ScanPlan plan;
  SpaceId space{};
  TimePoint deadline;
  // Bypasses the aggregation tier, so that each hit names its node. Such a search shares no batch.
  bool is_direct = false;
  std::vector<ReplicaName> avoided_replicas;  // Needs is_direct.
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

  void flush_searches(std::vector<EmbeddedSearch> searches);
  void start_batch(std::vector<EmbeddedSearch> searches, const TopologyPointer& topology);
  void confirm_codes(const std::shared_ptr<Batch>& batch);
  void repeat_truncated_searches(Batch& batch);
  void fetch_winners(const std::shared_ptr<Batch>& batch);
  // Answers the searches that have all that they need. Call it after each stage.
  static void deliver_answers(Batch& batch);

  const GatewayContext& context_;
  const ReplicaChoice replica_choice_;
  HedgePolicy aggregator_hedge_policy_;
  HedgePolicy scan_hedge_policy_;
  HedgePolicy fetch_hedge_policy_;
  TickQueue<EmbeddedSearch> queue_;
};

}  // namespace driftless
