// Moves replicas off dead, draining and failing nodes, and toward the target placement.
#pragma once

#include <optional>
#include <tuple>

#include "controller/planning/cluster_model.h"
#include "controller/planning/decision.h"
#include "placement/move_planning.h"

namespace driftless {

class ReplicaMovePlanner {
 public:
  // A node that has been dead for rebuild_timeout loses its replicas, and a replica that has been stalled for
  // that long is replaced.
  explicit ReplicaMovePlanner(Duration rebuild_timeout) : rebuild_timeout_(rebuild_timeout) {}

  // Returns changes of shards' desired nodes, each replacing at most one node. The replication planner
  // carries them out.
  Decision plan_replica_moves(const ClusterModel& model);
  // Returns why moves of the last plan wait for disk space or memory, or an empty string.
  const std::string& get_shortage() const { return shortage_; }

 private:
  Duration rebuild_timeout_;
  std::string shortage_;
  // The target is kept until the names, zones, target nodes or number of shards change, so that the moves
  // toward it cannot change it.
  std::tuple<std::vector<std::string>, std::vector<ZonedNode>, std::vector<NodeIndex>, size_t> target_inputs_;
  std::optional<Placement> target_;
};

// Returns the desired nodes that are not yet in the shard's replica set.
std::vector<std::string> list_incoming_nodes(const proto::ShardRecord& shard);

}  // namespace driftless
