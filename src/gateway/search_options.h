// How a gateway batches, hedges and admits searches. docs/scaling.md explains each setting.
#pragma once

#include <optional>

#include "gateway/replica_choice.h"

namespace driftless {

struct SearchOptions {
  // The least time between two batches of this gateway's own searches, and between two batches of the scans
  // that it aggregates for all gateways. Unset, each grows with the cost and the latency of a batch.
  std::optional<Duration> tick;
  std::optional<Duration> aggregation_tick;
  AggregationOptions aggregation;
  // kSpread shortens each node's pass, but triples its messages and per-query work, and was slower on
  // one-core nodes. Try it where nodes have idle cores and messages are cheap. See journal/replica-choice.md.
  ReplicaChoice replica_choice = ReplicaChoice::kFewestNodes;
  // The long-run limit of hedges per request to a node.
  double hedge_budget_ratio = 0.1;
  // Searches are refused while even the fastest ones take longer than this.
  Duration target_latency = std::chrono::milliseconds(100);
};

}  // namespace driftless
