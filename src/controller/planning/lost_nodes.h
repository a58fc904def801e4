// The operator's declaration that a node's disk is gone for good, and its end.
#pragma once

#include "controller/planning/cluster_model.h"
#include "controller/planning/decision.h"

namespace driftless {

// Extends the node's declaration to the shard.
void record_lost_replica(proto::NodeRecord& node, const proto::ShardConfiguration& configuration);

// Whether the declaration holds for the shard: the node has not rejoined it since.
bool is_replica_lost(const proto::NodeRecord& node, const proto::ShardConfiguration& configuration);

// No shard waits for the node afterwards. Refuses a running node, unless a shard waits for it.
[[nodiscard]] Result<Decision> plan_node_loss(const ClusterModel& model, const std::string& node);

// Forgets the lost nodes that are dead and host nothing, and clears the flag of those that are in sync again.
Decision plan_lost_node_cleanup(const ClusterModel& model);

}  // namespace driftless
