// Keeps slow nodes out of the in-sync set: those that report ReplicaStatus.is_node_slow or
// NODE_PHASE_STOPPING, and those for which alone writes wait.
#pragma once

#include <set>

#include "controller/planning/cluster_model.h"
#include "replication/planner.h"

namespace driftless {

// Updates MemberState::has_slow_writes, and returns the shards of the nodes for which it has changed. It is
// set while a node's write pressure stays high, once that of every node which shares a shard with it has been
// low meanwhile. A node that is catching up has more to do than its peers, and is not compared with them.
std::set<ShardId> track_slow_writes(ClusterModel& model, Duration elapsed);

// Returns reports, with the slow members added to the primary's stalled_nodes. They are added only if the
// other in-sync members are a working majority, and one of those answers searches.
ReplicaReports mark_slow_members(const ClusterModel& model, const ShardState& shard, ReplicaReports reports);

}  // namespace driftless
