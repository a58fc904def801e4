// Divides the shards among the gateways, for the aggregation tier (scan_aggregator.h).
#pragma once

#include "gateway/routing/topology.h"

namespace driftless {

// Returns a topology whose nodes are the live gateways, or null if there are fewer than two. A shard's first
// replica is the gateway that owns its slice; the others stand in for it. Gateways with equal views agree on
// the owners. previous may be null.
TopologyPointer build_aggregation_topology(const Topology& topology, std::string_view own_name,
                                           size_t max_aggregator_count, const Topology* previous);

}  // namespace driftless
