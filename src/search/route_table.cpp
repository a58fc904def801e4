#include "search/route_table.h"

#include <algorithm>
#include <array>
#include <map>

#include "common/hash.h"

namespace driftless {
namespace {

// Shards that share their lowest node stay in one slice, so that one request to a node serves them all.
std::map<uint32_t, std::vector<size_t>> group_shards(const RouteTable& routes) {
  std::map<uint32_t, std::vector<size_t>> groups;
  for (size_t index = 0; index < routes.shards.size(); ++index) {
    const std::vector<uint32_t>& nodes = routes.shards[index].replica_nodes;
    groups[nodes.empty() ? 0 : std::ranges::min(nodes)].push_back(index);
  }
  return groups;
}

}  // namespace

ReplicaMask ShardRoute::get_replica_bit(uint32_t node) const {
  return 1U << (std::ranges::find(replica_nodes, node) - replica_nodes.begin());
}

ReplicaMask ShardRoute::get_candidates(ReplicaMask tried_replicas) const {
  const ReplicaMask untried = ((1U << replica_nodes.size()) - 1) & ~tried_replicas;
  return (untried & verified_replicas) != 0 ? untried & verified_replicas : untried;
}

ShardId RouteTable::find_shard(std::string_view passage_id) const {
  return compute_shard(passage_id, shards.size());
}

void RouteTable::update_max_node_share() {
  std::vector<size_t> replica_counts(nodes.size());
  size_t max_replica_count = 1;
  for (const ShardRoute& route : shards) {
    for (const uint32_t node : route.replica_nodes) {
      max_replica_count = std::max(max_replica_count, ++replica_counts[node]);
    }
  }
  max_node_share = static_cast<double>(max_replica_count) / static_cast<double>(shards.size());
}

RouteTablePointer build_aggregation_tier(const RouteTable& routes, std::span<const NodeRoute> gateways,
                                         size_t own_index, size_t max_aggregator_count) {
  if (gateways.size() < 2) {
    return nullptr;
  }
  auto tier = std::make_shared<RouteTable>(RouteTable{.is_aggregation_tier = true});
  const size_t slice_count = std::min(gateways.size(), max_aggregator_count);
  const size_t spare_count = gateways.size() - slice_count;
  std::vector<ShardRoute> slice_routes(slice_count);
  for (size_t slice = 0; slice < slice_count; ++slice) {
    std::vector<size_t> members{
        slice, spare_count == 0 ? (slice + 1) % slice_count : slice_count + slice % spare_count};
    if (std::ranges::count(members, own_index) == 0) {
      members.push_back(own_index);
    }
    for (const size_t member : members) {
      slice_routes[slice].replica_nodes.push_back(tier->nodes.size());
      tier->nodes.push_back({fmt::format("{}/{}", gateways[member].name, slice), gateways[member].address});
    }
    slice_routes[slice].primary_node = slice_routes[slice].replica_nodes.front();
  }
  tier->shards.resize(routes.shards.size());
  size_t assigned_count = 0;
  for (const auto& [node, shard_indexes] : group_shards(routes)) {
    for (const size_t index : shard_indexes) {
      tier->shards[index] = slice_routes[assigned_count * slice_count / routes.shards.size()];
    }
    assigned_count += shard_indexes.size();
  }
  tier->update_max_node_share();
  return tier;
}

proto::ExclusionReason select_exclusion_reason(proto::ExclusionReason left, proto::ExclusionReason right) {
  constexpr std::array kByPrecedence{proto::EXCLUSION_REPAIRING, proto::EXCLUSION_DRIFTED,
                                     proto::EXCLUSION_OVERLOADED, proto::EXCLUSION_UNVERIFIED};
  return std::ranges::find(kByPrecedence, left) <= std::ranges::find(kByPrecedence, right) ? left : right;
}

proto::ExclusionReason get_exclusion_reason(ErrorCode code) {
  switch (code) {
    case ErrorCode::kOverloaded:
      return proto::EXCLUSION_OVERLOADED;
    case ErrorCode::kDrifted:
      return proto::EXCLUSION_DRIFTED;
    case ErrorCode::kSpaceMismatch:
      return proto::EXCLUSION_UNVERIFIED;
    default:
      return proto::EXCLUSION_UNREACHABLE;
  }
}

}  // namespace driftless
