// Collects embedded queries for one tick, and runs them together: scan, confirm, merge and fetch.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "gateway/gateway_context.h"
#include "gateway/search_types.h"

namespace driftless {

struct BatchingOptions {
  // The least time between two batches. Unset, it grows with the number of nodes that a batch goes to.
  std::optional<Duration> tick;
  // The long-run limit of hedges per request to a node.
  double hedge_budget_ratio = 0.1;
};

// The distances of `answer` are as the nodes reported them. Its query code has been confirmed.
struct UnverifiedAnswer {
  SearchAnswer answer;
  TopologyPointer topology;
};

struct EmbeddedSearch {
  std::shared_ptr<const SearchRequest> request;
  SpaceId space{};
  Code code{};
  TimePoint deadline;
  std::vector<ReplicaName> avoided_replicas;
  // Runs on the cluster loop. After an error, a repeated search may succeed.
  Callback<void(Result<UnverifiedAnswer>)> on_answer;
  TimePoint submission_time = Clock::now();
};

// Use it on the cluster loop only.
class SearchBatcher {
 public:
  SearchBatcher(const GatewayContext& context, const BatchingOptions& options);

  void submit(EmbeddedSearch search);

 private:
  struct Batch;

  void flush_pending_searches();
  void start_batch(std::vector<EmbeddedSearch> searches, const TopologyPointer& topology);
  void confirm_codes(const std::shared_ptr<Batch>& batch);
  void fetch_winners(const std::shared_ptr<Batch>& batch);
  static void complete_stage(Batch& batch);
  Duration get_tick() const;

  const GatewayContext& context_;
  const BatchingOptions options_;
  HedgePolicy scan_hedge_policy_;
  HedgePolicy fetch_hedge_policy_;
  std::vector<EmbeddedSearch> pending_searches_;  // If not empty, a flush is scheduled.
  TimePoint last_flush_time_;
  size_t last_request_count_ = 0;
};

}  // namespace driftless
