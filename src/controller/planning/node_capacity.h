// Estimates what replicas, splits and model upgrades take of the nodes' disks and memory, and what is left.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/planning/cluster_model.h"
#include "placement/footprint.h"

namespace driftless {

// The estimates of one moment. The model must outlive it.
class NodeCapacity {
 public:
  explicit NodeCapacity(const ClusterModel& model);

  // Returns what one more replica of the shard takes.
  Footprint get_footprint(ShardId shard) const { return footprints_[to_underlying(shard)]; }
  // Returns what the node can still take, after its unfinished replicas and some headroom. It may be
  // negative.
  Footprint get_room(const std::string& node) const;

  // These fail with kConflict, and name what is missing.
  [[nodiscard]] Status check_upgrade() const;
  [[nodiscard]] Status check_drain(const std::string& node) const;
  [[nodiscard]] Status check_split(ShardId parent) const;

  // Subtracts the children of a split from the room of the parent's nodes.
  void reserve_split(ShardId parent);

 private:
  const ClusterModel& model_;
  std::vector<Footprint> footprints_;       // By ShardId.
  std::map<std::string, Footprint> rooms_;  // Of the live nodes that have reported their resources.
};

// Returns a text such as "12 MiB of disk space and 3.4 GiB of memory".
std::string format_footprint(const Footprint& footprint);

// Updates ShardState::is_disk_full, and returns the shards for which it has changed. A shard is full if it
// has a replica on a full node that some shard needs for its majority. For the copy of a split, any full node
// counts.
std::set<ShardId> track_full_disks(ClusterModel& model);

// Returns a sentence for each kind of work that waits on some node for disk space or memory.
std::vector<std::string> list_node_shortages(const ClusterModel& model);

}  // namespace driftless
