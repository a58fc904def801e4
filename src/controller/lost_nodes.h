// The operator's declaration that a node's disk is gone for good, and its end.
#pragma once

#include "controller/cluster_model.h"
#include "controller/decision.h"

namespace driftless {

// No shard waits for the node afterwards. Refuses a running node, unless a shard waits for it.
[[nodiscard]] Result<Decision> plan_node_loss(const ClusterModel& model, const std::string& node);

// Forgets the lost nodes that are dead and host nothing, and clears the flag of those that are in sync again.
Decision plan_lost_node_cleanup(const ClusterModel& model);

}  // namespace driftless
