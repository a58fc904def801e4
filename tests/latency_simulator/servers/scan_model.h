// The timing of a node's scan engine.
#pragma once

#include <deque>
#include <vector>

#include "latency_simulator/hardware/machine.h"
#include "latency_simulator/servers/scan_call.h"

namespace driftless::latency {

// Processor times for one shard. A pass costs a fixed part, which its queries share, and a part per query.
struct ScanCosts {
  // Without it, the cores run the queries in the order of their arrival.
  Seconds pass{};
  double pass_share_of_one_query = 1;  // Each query needs this share of the fixed part, independently.
  Seconds query;                       // With k = 10.
  double cost_sigma = 0;               // Of the logarithm of a query's cost.
  double k_exponent = 0;               // A query's cost grows with this power of k.
  double threshold_factor = 1;         // Replaces that growth if the query has a threshold.
  size_t min_shard_count = 0;          // A query of fewer shards costs as much, because they share a layout.
};

class ScanModel {
 public:
  using ResultCallback = Callback<void()>;

  ScanModel(Simulation& simulation, Machine& machine, const ScanCosts& costs)
      : simulation_(simulation), machine_(machine), costs_(costs) {}

  bool is_overloaded() const;
  // Runs on_result when all queries of the call have ended. shards must not be empty.
  void submit(ScanCallPointer call, std::vector<ShardId> shards, ResultCallback on_result);

 private:
  struct Submission {
    ScanCallPointer call;
    std::vector<ShardId> shards;
    ResultCallback on_result;
    Seconds arrival_time;
  };

  Seconds compute_query_cost(const Submission& submission, uint32_t query_index) const;
  void start_queries(uint32_t first_index);
  void start_pass();
  Seconds compute_pass_cost() const;
  void finish_pass();

  Simulation& simulation_;
  Machine& machine_;
  const ScanCosts costs_;
  std::deque<Submission> waiting_;
  std::vector<Submission> running_;
  bool is_scanning_ = false;
};

}  // namespace driftless::latency
