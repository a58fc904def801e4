#include "placement/node_groups.h"

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <tuple>

namespace driftless {
namespace {

class GroupBuilder {
 public:
  GroupBuilder(const ZoneRule& rule, std::span<const NodeIndex> nodes, const Placement& current)
      : rule_(rule),
        group_count_(rule.count_disjoint_sets(nodes)),
        is_free_(rule.get_node_count()),
        free_counts_(rule.count_by_zone(nodes)),
        loads_(rule.get_node_count()),
        shared_shard_counts_(rule.get_node_count()) {
    for (const NodeIndex node : nodes) {
      is_free_[node] = true;
    }
    for (ReplicaSet replicas : current) {
      std::ranges::sort(replicas);
      ++shard_counts_[replicas];
      for (const NodeIndex node : replicas) {
        ++loads_[node];
        for (const NodeIndex peer : replicas) {
          ++shared_shard_counts_[node][peer];
        }
      }
    }
  }

  std::vector<NodeGroup> build_groups() && {
    keep_current_sets();
    while (groups_.size() < group_count_) {
      NodeGroup group;
      while (group.size() < rule_.get_replica_count()) {
        take_node(group, choose_next_node(group));
      }
      groups_.push_back(std::move(group));
    }
    for (NodeIndex node = 0; node < is_free_.size() && !groups_.empty(); ++node) {
      if (is_free_[node]) {
        take_node(choose_enlarged_group(node), node);
      }
    }
    for (NodeGroup& group : groups_) {
      std::ranges::sort(group);
    }
    std::ranges::sort(groups_);
    return std::move(groups_);
  }

 private:
  void take_node(NodeGroup& group, NodeIndex node) {
    group.push_back(node);
    is_free_[node] = false;
    --free_counts_[rule_.get_zone(node)];
  }

  // Whether the free nodes can complete the group after it has taken added_nodes, and also form all later
  // groups.
  bool can_complete(const NodeGroup& group, std::span<const NodeIndex> added_nodes) const {
    const size_t later_group_count = group_count_ - groups_.size() - 1;
    const size_t missing_count = rule_.get_replica_count() - group.size() - added_nodes.size();
    const std::vector<size_t> member_counts = rule_.count_by_zone(group);
    const std::vector<size_t> added_counts = rule_.count_by_zone(added_nodes);
    size_t addable_count = 0;
    size_t usable_count = 0;   // By the later groups.
    size_t surplus_count = 0;  // Addable, and of no use to the later groups.
    for (ZoneIndex zone = 0; zone < free_counts_.size(); ++zone) {
      if (member_counts[zone] + added_counts[zone] > rule_.get_limit(zone)) {
        return false;
      }
      const size_t vacancy_count = rule_.get_limit(zone) - member_counts[zone] - added_counts[zone];
      const size_t free_count = free_counts_[zone] - added_counts[zone];
      const size_t zone_usable_count = std::min(free_count, rule_.get_limit(zone) * later_group_count);
      addable_count += std::min(free_count, vacancy_count);
      usable_count += zone_usable_count;
      surplus_count += std::min(free_count - zone_usable_count, vacancy_count);
    }
    return addable_count >= missing_count &&
           usable_count + std::min(surplus_count, missing_count) >=
               rule_.get_replica_count() * later_group_count + missing_count;
  }

  // Turns the replica sets that have the most shards into groups.
  void keep_current_sets() {
    std::vector<std::pair<ReplicaSet, size_t>> sets(shard_counts_.begin(), shard_counts_.end());
    std::ranges::stable_sort(sets, std::greater(), [](const auto& entry) { return entry.second; });
    for (const auto& [replicas, shard_count] : sets) {
      if (groups_.size() < group_count_ && replicas.size() == rule_.get_replica_count() &&
          std::ranges::all_of(replicas, [&](NodeIndex node) { return is_free_[node]; }) &&
          can_complete({}, replicas)) {
        NodeGroup& group = groups_.emplace_back();
        for (const NodeIndex node : replicas) {
          take_node(group, node);
        }
      }
    }
  }

  // A group starts with the most loaded node. Without shared shards it continues with the least loaded, since
  // other nodes would have to give up theirs.
  NodeIndex choose_next_node(const NodeGroup& group) const {
    std::vector<int64_t> affinities(is_free_.size());
    for (const NodeIndex member : group) {
      for (const auto& [peer, count] : shared_shard_counts_[member]) {
        affinities[peer] += count;
      }
    }
    std::vector<bool> is_zone_excluded(free_counts_.size());
    while (true) {
      std::optional<std::tuple<int64_t, size_t, int64_t, NodeIndex>> best;
      for (NodeIndex node = 0; node < is_free_.size(); ++node) {
        if (is_free_[node] && !is_zone_excluded[rule_.get_zone(node)]) {
          const std::tuple rank(-affinities[node], rule_.count_zone_peers(group, node),
                                group.empty() ? -loads_[node] : loads_[node], node);
          best = std::min(best.value_or(rank), rank);
        }
      }
      // Every earlier choice has left the group completable, so a candidate remains.
      const NodeIndex node = std::get<3>(best.value());
      if (can_complete(group, {&node, 1})) {
        return node;
      }
      is_zone_excluded[rule_.get_zone(node)] = true;
    }
  }

  NodeGroup& choose_enlarged_group(NodeIndex node) {
    std::vector<int64_t> shared_counts(is_free_.size());
    for (const auto& [peer, count] : shared_shard_counts_[node]) {
      shared_counts[peer] = count;
    }
    return *std::ranges::max_element(groups_, {}, [&](const NodeGroup& group) {
      int64_t affinity = 0;
      for (const NodeIndex member : group) {
        affinity += shared_counts[member];
      }
      const size_t peer_count = rule_.has_limit() ? rule_.count_zone_peers(group, node) : 0;
      return std::tuple(-static_cast<int64_t>(peer_count), group.size(), affinity, group.front());
    });
  }

  const ZoneRule& rule_;
  const size_t group_count_;
  std::vector<bool> is_free_;                                      // By node.
  std::vector<size_t> free_counts_;                                // By zone.
  std::vector<int64_t> loads_;                                     // By node.
  std::vector<std::map<NodeIndex, int64_t>> shared_shard_counts_;  // By node and peer.
  std::map<ReplicaSet, size_t> shard_counts_;                      // By sorted replica set.
  std::vector<NodeGroup> groups_;
};

}  // namespace

std::vector<NodeGroup> form_node_groups(const ZoneRule& rule, std::span<const NodeIndex> nodes,
                                        const Placement& current) {
  return GroupBuilder(rule, nodes, current).build_groups();
}

}  // namespace driftless
