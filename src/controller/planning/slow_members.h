// Keeps the nodes that report ReplicaStatus.is_node_slow or NODE_PHASE_STOPPING out of the in-sync set.
#pragma once

#include "controller/planning/cluster_model.h"
#include "replication/planner.h"

namespace driftless {

// Returns reports, with the slow members added to the primary's stalled_nodes. They are added only if the
// other in-sync members are a working majority, and one of those answers searches.
ReplicaReports mark_slow_members(const ClusterModel& model, const ShardState& shard, ReplicaReports reports);

}  // namespace driftless
