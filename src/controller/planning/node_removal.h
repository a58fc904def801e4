// Drains and removes nodes.
#pragma once

#include "controller/planning/cluster_model.h"
#include "controller/planning/decision.h"

namespace driftless {

// Returns the number of shards that each node hosts or is about to host. A moved replica counts until it has
// handed over its texts or, on a node that is dead or overdue, until the shard's replicas have found theirs
// intact.
std::map<std::string, size_t> count_hosted_replicas(const ClusterModel& model);

// Starts or cancels a drain. Refuses to leave fewer running nodes than a shard has replicas, or too few for
// the zone rule.
[[nodiscard]] Result<Decision> plan_drain(const ClusterModel& model, const std::string& node,
                                          bool is_draining);

// Returns why the replicas of a draining node cannot move, or an empty string.
std::string describe_blocked_drain(const ClusterModel& model, const std::string& node,
                                   Duration rebuild_timeout);

// Forgets a node, gateway or controller that is stopped and hosts nothing.
[[nodiscard]] Result<Decision> plan_node_removal(const ClusterModel& model, const std::string& node);

}  // namespace driftless
