// Moves replicas off dead, draining and failing nodes, and onto nodes that hold fewer than others.
#pragma once

#include "controller/planning/cluster_model.h"
#include "controller/planning/decision.h"

namespace driftless {

// The most replicas that one node receives at once, and the most whose data one primary sends.
inline constexpr size_t kMaxMovesPerNode = 2;

// Returns changes of shards' desired nodes, each replacing one node. The replication planner carries them
// out. A node that has been dead for rebuild_timeout loses its replicas, and a replica that has been
// stalled for that long is replaced.
Decision plan_replica_moves(const ClusterModel& model, Duration rebuild_timeout);

// Returns the desired nodes that are not yet in the shard's replica set.
std::vector<std::string> list_incoming_nodes(const proto::ShardRecord& shard);

// Returns the number of shards that each node hosts or is about to host. A moved replica counts until it has
// handed over its texts or, on a node that is dead or overdue, until the shard's replicas have found theirs
// intact.
std::map<std::string, size_t> count_hosted_replicas(const ClusterModel& model);

// Starts or cancels a drain. Refuses to leave fewer running nodes than a shard has replicas.
[[nodiscard]] Result<Decision> plan_drain(const ClusterModel& model, const std::string& node,
                                          bool is_draining);

// Returns why the replicas of a draining node cannot move, or an empty string.
std::string describe_blocked_drain(const ClusterModel& model, const std::string& node,
                                   Duration rebuild_timeout);

// Forgets a node, gateway or controller that is stopped and hosts nothing.
[[nodiscard]] Result<Decision> plan_node_removal(const ClusterModel& model, const std::string& node);

}  // namespace driftless
