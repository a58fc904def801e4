// Limits how many replicas of one shard a zone may hold.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace driftless {

// The position of a node in the list that a ZoneRule was created from. Lower indexes win ties.
using NodeIndex = uint32_t;
using ZoneIndex = uint32_t;
// The nodes of one shard, in order of preference for the primary role.
using ReplicaSet = std::vector<NodeIndex>;
// One ReplicaSet for each shard.
using Placement = std::vector<ReplicaSet>;

struct ZonedNode {
  std::string zone;  // Empty if the node has declared none.
  // False for a node that will never hold a replica again. A dead node that may return still counts, so the
  // replicas of a dead zone are not rebuilt in the others.
  bool is_counted = true;

  bool operator==(const ZonedNode&) const = default;
};

// With three or more zones, each may hold less than half of a shard's replicas, or the least greater number
// with which the counted nodes can hold them all. Nodes without a zone, and fewer zones, have no limit.
class ZoneRule {
 public:
  ZoneRule(std::span<const ZonedNode> nodes, size_t replica_count);

  size_t get_replica_count() const { return replica_count_; }
  size_t get_node_count() const { return node_zones_.size(); }
  // Includes kNoZone.
  size_t get_zone_count() const { return zone_count_; }
  ZoneIndex get_zone(NodeIndex node) const { return node_zones_[node]; }
  bool has_limit() const { return limit_ < replica_count_; }
  size_t get_limit(ZoneIndex zone) const { return zone == kNoZone ? replica_count_ : limit_; }

  // Counts the elements of nodes that have the declared zone of `node`.
  size_t count_zone_peers(std::span<const NodeIndex> nodes, NodeIndex node) const;
  // Whether nodes lacks `node`, and is below the limit of its zone.
  bool can_add(std::span<const NodeIndex> nodes, NodeIndex node) const;
  // Whether replacing source by destination leaves no zone further above its limit than before.
  bool can_replace(std::span<const NodeIndex> nodes, NodeIndex source, NodeIndex destination) const;
  // Counts the replicas that exceed the limits.
  size_t count_excess(std::span<const NodeIndex> nodes) const;

  // Returns the number of nodes in each zone.
  std::vector<size_t> count_by_zone(std::span<const NodeIndex> nodes) const;
  // Returns how many disjoint replica sets the nodes can form.
  size_t count_disjoint_sets(std::span<const NodeIndex> nodes) const;
  // Returns how many shards the nodes can hold for each replica on the most loaded one.
  double compute_capacity(std::span<const NodeIndex> nodes) const;

 private:
  static constexpr ZoneIndex kNoZone = 0;

  std::vector<ZoneIndex> node_zones_;
  size_t zone_count_;
  size_t replica_count_;
  size_t limit_;
};

}  // namespace driftless
