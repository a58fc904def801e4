// Runs the replication planner on what the controller knows of a shard.
#pragma once

#include "controller/planning/cluster_model.h"
#include "replication/planner.h"

namespace driftless {

// Returns the reports of the live nodes.
ReplicaReports collect_replica_reports(const ClusterModel& model, const ShardState& shard);

ShardPlan plan_shard_configuration(const ClusterModel& model, const ShardState& shard,
                                   const ReplicaReports& reports);

// Outdated disks look like current ones, so a recovery first waits for those who may know of later writes:
// for each live gateway, and up to recovery_delay for each in-sync replica. Returns why the shard has to
// wait, or an empty string.
std::string check_recovery_witnesses(const ClusterModel& model, const ShardState& shard,
                                     const ReplicaReports& reports, Duration recovery_delay);

// For a blocked shard. Returns a minimal set of nodes whose declaration as lost would end the wait, or none
// if there is no such set.
std::vector<std::string> list_awaited_nodes(const ClusterModel& model, const ShardState& shard,
                                            const ReplicaReports& reports);

}  // namespace driftless
