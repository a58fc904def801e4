// How searches are batched, hedged and admitted. docs/scaling.md explains each setting.
#pragma once

#include <optional>

#include "common/types.h"

namespace driftless {

// The 99th percentile that searches should meet. Every timer of the search path is a multiple of it.
struct LatencyObjective {
  Duration latency = std::chrono::milliseconds(50);

  // How often open requests are checked for hedging and cancellation.
  Duration get_check_interval() const { return latency / 25; }
  Duration get_max_batch_interval() const { return latency / 6; }
  // An aggregator waits this long after its turn, for the requests that the network has delayed.
  Duration get_turn_margin() const { return latency / 20; }
  // The hedge delay rises from the first to the second as the retry budget is spent.
  Duration get_min_hedge_delay() const { return latency / 10; }
  Duration get_max_hedge_delay() const { return latency * 3 / 5; }
  Duration get_witness_hedge_delay() const { return latency / 5; }
  // A scan's fence asks the remaining replicas after this long.
  Duration get_fence_broadcast_delay() const { return latency / 5; }
  // Nodes whose scans take this long on average are close to saturation.
  Duration get_saturated_scan_latency() const { return latency * 4 / 7; }
  // A peer that owes a reply and has sent nothing for this long is probed, and its requests fail over.
  Duration get_silence_timeout() const { return latency * 2 / 5; }
  Duration get_probe_timeout() const { return latency / 5; }
  // After this long, such a peer or a fence has stalled, and work goes elsewhere whatever that costs.
  Duration get_stall_timeout() const { return latency * 2; }
  // After this long, it has failed. A saturated machine causes stalls, but hardly failures.
  Duration get_failure_timeout() const { return latency * 20; }
  // The half-life of the latency estimate of an unused peer, and the least timeout of a call.
  Duration get_recovery_interval() const { return latency * 20; }
};

enum class ReplicaChoice {
  kFewestNodes,  // Shards with the same replicas go to one node, which needs the fewest messages.
  kSpread,       // Each shard prefers its primary, so each node's pass over memory is short.
};

struct AggregationOptions {
  // From this many nodes on, gateways batch each other's scans. See aggregation_tier.h.
  size_t min_node_count = 32;
  // The aggregators are the first live gateways by name.
  size_t max_aggregator_count = SIZE_MAX;
  // Smaller slices make shorter bursts of messages, but each slice reads texts that lose the merge.
  size_t nodes_per_slice = 64;
};

struct SearchOptions {
  LatencyObjective objective;
  // The least time between two batches of this gateway's own searches. Unset, it grows with their cost.
  std::optional<Duration> tick;
  std::optional<Duration> aggregation_tick;  // Overrides the duration of an aggregator's turn.
  AggregationOptions aggregation;
  // Unset, it follows from the shards and the load. See journal/replica-choice.md.
  std::optional<ReplicaChoice> replica_choice;
  // The long-run limit of hedged and retried work, as a fraction of all work.
  double hedge_budget_ratio = 0.05;
  // Under overload, searches are refused so that the others take less than this. Unset, twice the objective.
  std::optional<Duration> target_latency;

  Duration get_turn_duration() const { return aggregation_tick.value_or(objective.latency / 8); }
};

}  // namespace driftless
