// Finds the nodes that send heartbeats but that no gateway can reach. As primaries they would receive no
// write.
#pragma once

#include "controller/planning/cluster_model.h"

namespace driftless {

// Updates MemberState::is_unreachable, and returns the shards of the nodes for which it has changed. Call it
// whenever model.observed_time has advanced by `elapsed`.
std::set<ShardId> track_unreachable_nodes(ClusterModel& model, Duration elapsed);

// Returns the shard's desired nodes in order of preference for the primary role. Those that are unreachable
// or have a hung disk come last.
std::vector<std::string> list_preferred_nodes(const ClusterModel& model, const ShardState& shard);

}  // namespace driftless
