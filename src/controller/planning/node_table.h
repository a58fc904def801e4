// Numbers the nodes of a cluster for the functions of the module `placement`.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>
#include <vector>

#include "controller/planning/cluster_model.h"
#include "placement/zone_rule.h"

namespace driftless {

// Orders "node-2" before "node-10".
struct NodeNameOrder {
  bool operator()(std::string_view left, std::string_view right) const {
    return left.size() != right.size() ? left.size() < right.size() : left < right;
  }
};

// A snapshot of the known nodes, and of those that a record names, in NodeNameOrder.
class NodeTable {
 public:
  // more_nodes are included even if the model does not know them.
  explicit NodeTable(const ClusterModel& model, std::span<const std::string> more_nodes = {});

  const std::vector<std::string>& get_names() const { return names_; }
  const std::vector<ZonedNode>& get_zones() const { return zones_; }
  const ZoneRule& get_rule() const { return rule_; }
  // The table must have the node.
  NodeIndex get_index(const std::string& name) const { return indexes_.at(name); }

  template <typename Names>
  std::vector<NodeIndex> list_indexes(const Names& names) const {
    std::vector<NodeIndex> indexes;
    indexes.reserve(names.size());
    for (const std::string& name : names) {
      indexes.push_back(get_index(name));
    }
    return indexes;
  }
  std::vector<std::string> list_names(std::span<const NodeIndex> indexes) const;

 private:
  std::vector<std::string> names_;
  std::vector<ZonedNode> zones_;
  ZoneRule rule_;
  absl::flat_hash_map<std::string, NodeIndex> indexes_;
};

// Returns the nodes of each shard of a new cluster, among ClusterRecord.initial_nodes.
std::vector<std::vector<std::string>> plan_initial_placement(const ClusterModel& model);

}  // namespace driftless
