#include "controller/planning/node_table.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "placement/target_placement.h"

namespace driftless {
namespace {

std::vector<std::string> list_node_names(const ClusterModel& model, std::span<const std::string> more_nodes) {
  absl::flat_hash_set<std::string_view> names(more_nodes.begin(), more_nodes.end());
  for (const auto& [name, state] : model.members) {
    if (state.is_node()) {
      names.insert(name);
    }
  }
  for (const ShardState& shard : model.list_shards()) {
    if (shard.record) {
      names.insert(shard.record->desired_nodes().begin(), shard.record->desired_nodes().end());
    }
  }
  std::vector<std::string> sorted_names(names.begin(), names.end());
  std::ranges::sort(sorted_names, NodeNameOrder());
  return sorted_names;
}

std::vector<ZonedNode> list_zones(const ClusterModel& model, std::span<const std::string> names) {
  std::vector<ZonedNode> zones;
  for (const std::string& name : names) {
    const auto state = model.find_node(name);
    zones.push_back(
        state ? ZonedNode{(*state)->record->zone(), !(*state)->is_lost() || (*state)->member.is_alive()}
              : ZonedNode{.is_counted = false});
  }
  return zones;
}

}  // namespace

NodeTable::NodeTable(const ClusterModel& model, std::span<const std::string> more_nodes)
    : names_(list_node_names(model, more_nodes)),
      zones_(list_zones(model, names_)),
      rule_(zones_, model.cluster.replica_count()) {
  for (const std::string& name : names_) {
    indexes_.emplace(name, indexes_.size());
  }
}

std::vector<std::string> NodeTable::list_names(std::span<const NodeIndex> indexes) const {
  std::vector<std::string> names;
  names.reserve(indexes.size());
  for (const NodeIndex index : indexes) {
    names.push_back(names_[index]);
  }
  return names;
}

std::vector<std::vector<std::string>> plan_initial_placement(const ClusterModel& model) {
  const std::vector<std::string> names(model.cluster.initial_nodes().begin(),
                                       model.cluster.initial_nodes().end());
  const NodeTable table(model, names);
  // Only these nodes count, so the rule can be met whichever have registered since.
  const std::vector<NodeIndex> nodes = table.list_indexes(names);
  std::vector<ZonedNode> zones = table.get_zones();
  for (NodeIndex node = 0; node < zones.size(); ++node) {
    zones[node].is_counted = std::ranges::binary_search(nodes, node);
  }
  const Placement placement = plan_target_placement(ZoneRule(zones, model.cluster.replica_count()), nodes,
                                                    Placement(model.cluster.shard_count()))
                                  .value();
  std::vector<std::vector<std::string>> shard_nodes;
  shard_nodes.reserve(placement.size());
  for (const ReplicaSet& replicas : placement) {
    shard_nodes.push_back(table.list_names(replicas));
  }
  return shard_nodes;
}

}  // namespace driftless
