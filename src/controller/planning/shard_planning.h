// Runs the replication planner on what the controller knows of a shard.
#pragma once

#include "controller/planning/cluster_model.h"
#include "replication/planner.h"

namespace driftless {

// Returns the reports of the live nodes.
ReplicaReports collect_replica_reports(const ClusterModel& model, const ShardState& shard);

ShardPlan plan_shard_configuration(const ClusterModel& model, const ShardState& shard,
                                   const ReplicaReports& reports);

// For a blocked shard. Returns a minimal set of nodes whose declaration as lost would end the wait, or none
// if there is no such set.
std::vector<std::string> list_awaited_nodes(const ClusterModel& model, const ShardState& shard,
                                            const ReplicaReports& reports);

}  // namespace driftless
