#include "gateway/aggregation_topology.h"

#include <algorithm>
#include <map>

namespace driftless {
namespace {

// Shards that share their lowest node stay in one slice, so that one request to a node serves them all.
std::map<uint32_t, std::vector<uint32_t>> group_shards(const Topology& topology) {
  std::map<uint32_t, std::vector<uint32_t>> groups;
  for (uint32_t shard = 0; shard < topology.shards.size(); ++shard) {
    const std::vector<uint32_t>& nodes = topology.shards[shard].replica_nodes;
    groups[nodes.empty() ? 0 : std::ranges::min(nodes)].push_back(shard);
  }
  return groups;
}

}  // namespace

TopologyPointer build_aggregation_topology(const Topology& topology, std::string_view own_name,
                                           size_t max_aggregator_count, const Topology* previous) {
  auto tier = std::make_shared<Topology>(Topology{.is_aggregation_tier = true});
  for (const auto& [name, member] : topology.view->members) {
    if (member.role() == proto::ROLE_GATEWAY && (member.is_alive() || name == own_name)) {
      tier->nodes.push_back({name, member.address()});
    }
  }
  const auto gateway_count = static_cast<uint32_t>(tier->nodes.size());
  const auto own_index =
      static_cast<uint32_t>(std::ranges::find(tier->nodes, own_name, &NodeRoute::name) - tier->nodes.begin());
  if (gateway_count < 2 || own_index == gateway_count) {
    return nullptr;
  }
  tier->inherit_loads(previous);

  tier->shards.resize(topology.shards.size());
  const auto aggregator_count = static_cast<uint32_t>(std::min<size_t>(gateway_count, max_aggregator_count));
  std::vector<size_t> slice_sizes(aggregator_count);
  size_t assigned_count = 0;
  for (const auto& [node, shards] : group_shards(topology)) {
    const auto owner = static_cast<uint32_t>(assigned_count * aggregator_count / topology.shards.size());
    assigned_count += shards.size();
    slice_sizes[owner] += shards.size();
    // The owner, its stand-in, and this gateway, so that a search needs no other.
    std::vector<uint32_t> gateways{owner, (owner + 1) % std::max(aggregator_count, 2U)};
    if (std::ranges::count(gateways, own_index) == 0) {
      gateways.push_back(own_index);
    }
    for (const uint32_t shard : shards) {
      for (const uint32_t gateway : gateways) {
        tier->add_replica(shard, gateway);
      }
    }
  }
  tier->max_node_share =
      static_cast<double>(std::ranges::max(slice_sizes)) / static_cast<double>(topology.shards.size());
  return tier;
}

}  // namespace driftless
