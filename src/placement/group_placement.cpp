#include "placement/group_placement.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

namespace driftless {
namespace {

class ReplicaBalancer {
 public:
  ReplicaBalancer(const ZoneRule& rule, const NodeGroup& group, const Placement& current)
      : rule_(rule), placement_(current.size()), node_shards_(rule.get_node_count()) {
    for (const NodeIndex node : group) {
      nodes_by_load_.emplace(0, node);
    }
    for (size_t shard = 0; shard < current.size(); ++shard) {
      for (const NodeIndex node : current[shard]) {
        if (std::ranges::binary_search(group, node) && rule.can_add(placement_[shard], node)) {
          add_replica(shard, node);
        }
      }
    }
  }

  Placement place_replicas() && {
    for (size_t shard = 0; shard < placement_.size(); ++shard) {
      while (placement_[shard].size() < rule_.get_replica_count()) {
        add_replica(shard, std::ranges::find_if(nodes_by_load_, [&](const auto& entry) {
                             return rule_.can_add(placement_[shard], entry.second);
                           })->second);
      }
    }
    // Relieving the most loaded node first moves no replica twice.
    for (bool has_moved = true; std::exchange(has_moved, false);) {
      std::vector<bool> is_stuck(node_shards_.size());
      for (auto source = nodes_by_load_.rbegin(); source != nodes_by_load_.rend();) {
        if (const NodeIndex node = source->second; !is_stuck[node] && relieve_node(node)) {
          has_moved = true;
          source = nodes_by_load_.rbegin();
        } else {
          is_stuck[node] = true;
          ++source;
        }
      }
    }
    return std::move(placement_);
  }

 private:
  void add_replica(size_t shard, NodeIndex node) {
    nodes_by_load_.erase({node_shards_[node].size(), node});
    placement_[shard].push_back(node);
    node_shards_[node].push_back(shard);
    nodes_by_load_.emplace(node_shards_[node].size(), node);
  }

  void remove_replica(size_t shard, NodeIndex node) {
    nodes_by_load_.erase({node_shards_[node].size(), node});
    std::erase(placement_[shard], node);
    std::erase(node_shards_[node], shard);
    nodes_by_load_.emplace(node_shards_[node].size(), node);
  }

  // Moves one replica to the least loaded node that can take any, if that evens out their loads. The last
  // shards go first, since they include those that have yet to be copied to the source.
  bool relieve_node(NodeIndex source) {
    std::vector<bool> is_zone_tried(rule_.get_zone_count());
    for (const auto& entry : nodes_by_load_) {
      const NodeIndex destination = entry.second;
      if (entry.first + 2 > node_shards_[source].size()) {
        break;
      }
      if (is_zone_tried[rule_.get_zone(destination)]) {
        continue;
      }
      is_zone_tried[rule_.get_zone(destination)] = true;
      for (const size_t shard : std::views::reverse(node_shards_[source])) {
        if (rule_.can_replace(placement_[shard], source, destination)) {
          remove_replica(shard, source);
          add_replica(shard, destination);
          return true;
        }
      }
    }
    return false;
  }

  const ZoneRule& rule_;
  Placement placement_;
  std::vector<std::vector<size_t>> node_shards_;  // By node.
  std::set<std::pair<size_t, NodeIndex>> nodes_by_load_;
};

// Moves each shard's primary to the front. A node's primaries alternate between two orders of the other
// nodes, so that its failure adds primaries to both of its peers.
void balance_primaries(size_t node_count, const Placement& current, Placement& placement) {
  std::vector<size_t> primary_counts(node_count);
  const auto choose_primary = [&](ReplicaSet& replicas) {
    const auto primary =
        std::ranges::min_element(replicas, {}, [&](NodeIndex node) { return primary_counts[node]; });
    std::ranges::rotate(replicas, primary);
    if (primary_counts[replicas.front()]++ % 2 == 1) {
      std::reverse(replicas.begin() + 1, replicas.end());
    }
  };
  const auto has_current_primary = [&](size_t shard) {
    return !current[shard].empty() && placement[shard].front() == current[shard].front();
  };
  for (size_t shard = 0; shard < placement.size(); ++shard) {
    primary_counts[placement[shard].front()] += has_current_primary(shard) ? 1 : 0;
  }
  for (size_t shard = 0; shard < placement.size(); ++shard) {
    if (!has_current_primary(shard)) {
      choose_primary(placement[shard]);
    }
  }
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (ReplicaSet& replicas : placement) {
      if (std::ranges::any_of(replicas, [&](NodeIndex node) {
            return primary_counts[node] + 2 <= primary_counts[replicas.front()];
          })) {
        --primary_counts[replicas.front()];
        choose_primary(replicas);
        has_changed = true;
      }
    }
  }
}

}  // namespace

Placement place_within_group(const ZoneRule& rule, const NodeGroup& group, const Placement& current) {
  Placement placement = ReplicaBalancer(rule, group, current).place_replicas();
  balance_primaries(rule.get_node_count(), current, placement);
  return placement;
}

}  // namespace driftless
