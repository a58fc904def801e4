#include "gateway/replica_choice.h"

#include <algorithm>
#include <limits>
#include <map>

namespace driftless {
namespace {

// Under kSpread, a shard leaves its primary for a replica that is expected to be this many times faster.
constexpr double kPrimaryPreference = 3;

// Returns the node with the lowest cost among the shard's replicas in candidate_mask, the first of equals.
template <typename CostFunction>
uint32_t find_cheapest_node(const ShardRoute& route, uint32_t candidate_mask, CostFunction compute_cost) {
  uint32_t cheapest_node = 0;
  double lowest_cost = std::numeric_limits<double>::infinity();
  for (uint32_t index = 0; index < route.replica_nodes.size(); ++index) {
    if ((candidate_mask >> index & 1) == 0) {
      continue;
    }
    if (const double cost = compute_cost(route.replica_nodes[index]); cost < lowest_cost) {
      lowest_cost = cost;
      cheapest_node = route.replica_nodes[index];
    }
  }
  return cheapest_node;
}

std::vector<NodeAssignment> cover_shards(const Topology& topology, std::span<const uint32_t> shards,
                                         std::vector<uint32_t> candidate_masks, TimePoint now) {
  const auto is_candidate = [&](const HostedReplica& replica) {
    return (candidate_masks[replica.shard] >> replica.replica_index & 1) != 0;
  };
  const auto compute_cost = [&](uint32_t node) {
    const NodeRoute& route = topology.nodes[node];
    return route.load->estimate_latency(now) /
           static_cast<double>(std::ranges::count_if(route.replicas, is_candidate));
  };
  // A varying first shard keeps the cover from always selecting the same nodes.
  const size_t first_index = static_cast<size_t>(now.time_since_epoch().count()) / 7 % shards.size();
  std::vector<NodeAssignment> assignments;
  for (size_t offset = 0; offset < shards.size(); ++offset) {
    const uint32_t shard = shards[(first_index + offset) % shards.size()];
    if (candidate_masks[shard] == 0) {
      continue;
    }
    NodeAssignment& assignment = assignments.emplace_back();
    assignment.node = find_cheapest_node(topology.shards[shard], candidate_masks[shard], compute_cost);
    for (const HostedReplica& replica : topology.nodes[assignment.node].replicas) {
      if (is_candidate(replica)) {
        assignment.shards.push_back(replica.shard);
        candidate_masks[replica.shard] = 0;
      }
    }
  }
  return assignments;
}

std::vector<NodeAssignment> assign_each_shard(const Topology& topology, std::span<const uint32_t> shards,
                                              std::vector<uint32_t> candidate_masks, TimePoint now) {
  std::map<uint32_t, std::vector<uint32_t>> shards_by_node;
  for (const uint32_t shard : shards) {
    const ShardRoute& route = topology.shards[shard];
    const auto compute_cost = [&](uint32_t node) {
      const NodeLoad& load = *topology.nodes[node].load;
      if (topology.is_aggregation_tier) {
        // A slice stays with its owner, since each further aggregator multiplies the batches on its nodes.
        return load.is_unresponsive(now) ? 1.0 : 0.0;
      }
      return load.estimate_latency(now) * (node == route.primary_node ? 1 : kPrimaryPreference);
    };
    if (const uint32_t candidate_mask = std::exchange(candidate_masks[shard], 0); candidate_mask != 0) {
      shards_by_node[find_cheapest_node(route, candidate_mask, compute_cost)].push_back(shard);
    }
  }
  std::vector<NodeAssignment> assignments;
  assignments.reserve(shards_by_node.size());
  for (auto& [node, node_shards] : shards_by_node) {
    assignments.push_back({node, std::move(node_shards)});
  }
  return assignments;
}

}  // namespace

std::vector<NodeAssignment> choose_replicas(const Topology& topology, std::span<const uint32_t> shards,
                                            std::vector<uint32_t> candidate_masks, ReplicaChoice choice) {
  const auto choose =
      choice == ReplicaChoice::kSpread || topology.is_aggregation_tier ? assign_each_shard : cover_shards;
  return choose(topology, shards, std::move(candidate_masks), Clock::now());
}

}  // namespace driftless
