#include "placement/target_placement.h"

#include <algorithm>
#include <numeric>
#include <set>
#include <tuple>

#include "placement/group_placement.h"
#include "placement/node_groups.h"

namespace driftless {
namespace {

constexpr size_t kNoGroup = SIZE_MAX;

// Less is better, in lexicographic order.
struct PlacementCost {
  // The replicas that are missing, on other nodes than the given ones, or above the limit of a zone.
  size_t misplaced_count = 0;
  // Negated number of the sets of nodes that share shards only among themselves.
  int64_t negated_group_count = 0;
  size_t squared_replica_counts = 0;
  size_t squared_primary_counts = 0;

  auto operator<=>(const PlacementCost&) const = default;
};

size_t count_connected_sets(size_t node_count, const Placement& placement) {
  std::vector<NodeIndex> parents(node_count);
  std::iota(parents.begin(), parents.end(), 0);
  const auto find_root = [&](NodeIndex node) {
    while (parents[node] != node) {
      node = parents[node] = parents[parents[node]];
    }
    return node;
  };
  for (const ReplicaSet& replicas : placement) {
    for (const NodeIndex node : replicas) {
      parents[find_root(node)] = find_root(replicas.front());
    }
  }
  std::set<NodeIndex> roots;
  for (const ReplicaSet& replicas : placement) {
    if (!replicas.empty()) {
      roots.insert(find_root(replicas.front()));
    }
  }
  return roots.size();
}

PlacementCost compute_cost(const ZoneRule& rule, std::span<const NodeIndex> nodes,
                           const Placement& placement) {
  PlacementCost cost{
      .misplaced_count = placement.size() * rule.get_replica_count(),
      .negated_group_count = -static_cast<int64_t>(count_connected_sets(rule.get_node_count(), placement))};
  std::vector<size_t> replica_counts(rule.get_node_count());
  std::vector<size_t> primary_counts(rule.get_node_count());
  for (const ReplicaSet& replicas : placement) {
    cost.misplaced_count += rule.count_excess(replicas);
    for (const NodeIndex node : replicas) {
      ++replica_counts[node];
      primary_counts[node] += node == replicas.front() ? 1 : 0;
    }
  }
  for (const NodeIndex node : nodes) {
    cost.misplaced_count -= replica_counts[node];
    cost.squared_replica_counts += replica_counts[node] * replica_counts[node];
    cost.squared_primary_counts += primary_counts[node] * primary_counts[node];
  }
  return cost;
}

// Returns a group for each of shard_count shards, in proportion to the groups' capacities. Among equally
// loaded groups, one that already holds that many shards comes first.
std::vector<size_t> list_group_slots(const ZoneRule& rule, const std::vector<NodeGroup>& groups,
                                     const std::vector<size_t>& held_shard_counts, size_t shard_count) {
  std::vector<double> capacities;
  std::vector<size_t> counts(groups.size());
  std::set<std::tuple<double, bool, size_t>> queue;
  const auto enqueue_group = [&](size_t group) {
    queue.emplace(static_cast<double>(counts[group]) / capacities[group],
                  counts[group] >= held_shard_counts[group], group);
  };
  for (size_t group = 0; group < groups.size(); ++group) {
    capacities.push_back(rule.compute_capacity(groups[group]));
    enqueue_group(group);
  }
  std::vector<size_t> slots;
  while (slots.size() < shard_count) {
    const size_t group = std::get<size_t>(queue.extract(queue.begin()).value());
    slots.push_back(group);
    ++counts[group];
    enqueue_group(group);
  }
  return slots;
}

// Returns the shards of each group, ascending. The more replicas a shard has in a group, the sooner it gets
// one of that group's slots.
std::vector<std::vector<size_t>> assign_shards(const ZoneRule& rule, const std::vector<NodeGroup>& groups,
                                               const Placement& current) {
  std::vector<size_t> node_groups(rule.get_node_count(), kNoGroup);
  for (size_t group = 0; group < groups.size(); ++group) {
    for (const NodeIndex node : groups[group]) {
      node_groups[node] = group;
    }
  }
  std::vector<size_t> held_shard_counts(groups.size());
  std::set<std::tuple<int64_t, size_t, size_t>> overlaps;  // Negated replica count, shard and group.
  for (size_t shard = 0; shard < current.size(); ++shard) {
    for (const NodeIndex node : current[shard]) {
      const size_t group = node_groups[node];
      const int64_t count =
          std::ranges::count_if(current[shard], [&](NodeIndex peer) { return node_groups[peer] == group; });
      if (group != kNoGroup && overlaps.emplace(-count, shard, group).second &&
          2 * static_cast<size_t>(count) > rule.get_replica_count()) {
        ++held_shard_counts[group];
      }
    }
  }
  const std::vector<size_t> slots = list_group_slots(rule, groups, held_shard_counts, current.size());
  std::vector<size_t> vacancy_counts(groups.size());
  for (const size_t group : slots) {
    ++vacancy_counts[group];
  }
  std::vector<size_t> shard_groups(current.size(), kNoGroup);
  for (const auto& [negated_count, shard, group] : overlaps) {
    if (shard_groups[shard] == kNoGroup && vacancy_counts[group] > 0) {
      shard_groups[shard] = group;
      --vacancy_counts[group];
    }
  }
  std::vector<std::vector<size_t>> group_shards(groups.size());
  auto slot = slots.begin();
  for (size_t shard = 0; shard < current.size(); ++shard) {
    if (shard_groups[shard] == kNoGroup) {
      slot = std::find_if(slot, slots.end(), [&](size_t group) { return vacancy_counts[group] > 0; });
      shard_groups[shard] = *slot++;
      --vacancy_counts[shard_groups[shard]];
    }
    group_shards[shard_groups[shard]].push_back(shard);
  }
  return group_shards;
}

Placement place_in_groups(const ZoneRule& rule, std::span<const NodeIndex> nodes, const Placement& current) {
  const std::vector<NodeGroup> groups = form_node_groups(rule, nodes, current);
  const std::vector<std::vector<size_t>> group_shards = assign_shards(rule, groups, current);
  Placement placement(current.size());
  for (size_t group = 0; group < groups.size(); ++group) {
    Placement replica_sets;
    for (const size_t shard : group_shards[group]) {
      replica_sets.push_back(current[shard]);
    }
    replica_sets = place_within_group(rule, groups[group], replica_sets);
    for (size_t index = 0; index < replica_sets.size(); ++index) {
      placement[group_shards[group][index]] = std::move(replica_sets[index]);
    }
  }
  return placement;
}

}  // namespace

std::optional<Placement> plan_target_placement(const ZoneRule& rule, std::span<const NodeIndex> nodes,
                                               Placement current) {
  if (rule.count_disjoint_sets(nodes) == 0) {
    return std::nullopt;
  }
  while (true) {
    Placement next = place_in_groups(rule, nodes, current);
    if (compute_cost(rule, nodes, next) >= compute_cost(rule, nodes, current)) {
      return current;
    }
    current = std::move(next);
  }
}

}  // namespace driftless
