#include "search/aggregation_tier.h"

#include <algorithm>
#include <map>

namespace driftless {
namespace {

constexpr size_t kMinAggregatorsPerSlice = 2;
constexpr size_t kMaxAggregatorsPerSlice = 16;
// Delays only raise a sample, so the offset follows lower samples at once, and higher ones slowly.
constexpr int kOffsetRiseDivisor = 64;
// A greater rise means that the peer's machine has restarted.
constexpr std::chrono::seconds kMaxOffsetRise{1};

// Shards that share their lowest node stay in one slice, so that one request to a node serves them all.
std::map<uint32_t, std::vector<size_t>> group_shards(const RouteTable& routes) {
  std::map<uint32_t, std::vector<size_t>> groups;
  for (size_t index = 0; index < routes.shards.size(); ++index) {
    const std::vector<uint32_t>& nodes = routes.shards[index].replica_nodes;
    groups[nodes.empty() ? 0 : std::ranges::min(nodes)].push_back(index);
  }
  return groups;
}

// Adds the nodes of one slice to tier. Its aggregators are gateways[members[i]].
ShardRoute add_slice(RouteTable& tier, std::span<const NodeRoute> gateways, size_t own_index, size_t slice,
                     std::vector<size_t> members) {
  ShardRoute route{.verified_replicas = (1U << members.size()) - 1};
  if (std::ranges::count(members, own_index) == 0) {
    members.push_back(own_index);
  }
  for (const size_t member : members) {
    route.replica_nodes.push_back(tier.nodes.size());
    tier.nodes.push_back({fmt::format("{}/{}", gateways[member].name, slice), gateways[member].address});
  }
  return route;
}

}  // namespace

RouteTablePointer build_aggregation_tier(const RouteTable& routes, std::span<const NodeRoute> gateways,
                                         size_t own_index, const AggregationOptions& options) {
  if (gateways.size() < 2 || routes.nodes.empty() || routes.nodes.size() < options.min_node_count) {
    return nullptr;
  }
  auto tier = std::make_shared<RouteTable>(RouteTable{.is_aggregation_tier = true});
  const size_t aggregator_count = std::min(gateways.size(), options.max_aggregator_count);
  tier->aggregator_count = aggregator_count;
  const size_t slice_count =
      std::min(aggregator_count, (routes.nodes.size() - 1) / options.nodes_per_slice + 1);
  std::vector<ShardRoute> slice_routes;
  for (size_t slice = 0; slice < slice_count; ++slice) {
    const size_t first = slice * aggregator_count / slice_count;
    const size_t end = (slice + 1) * aggregator_count / slice_count;
    std::vector<size_t> members(std::min(
        aggregator_count, std::clamp(end - first, kMinAggregatorsPerSlice, kMaxAggregatorsPerSlice)));
    std::ranges::generate(members, [&, member = first]() mutable { return member++ % aggregator_count; });
    slice_routes.push_back(add_slice(*tier, gateways, own_index, slice, std::move(members)));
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

void TurnClock::record_arrival(const NodeRoute& peer, TimePoint send_time, TimePoint arrival_time) {
  const Duration sample = arrival_time - send_time;
  Duration& offset = offsets_.try_emplace(peer.address, sample).first->second;
  const Duration rise = sample - offset;
  offset += rise > Duration::zero() && rise < kMaxOffsetRise ? rise / kOffsetRiseDivisor : rise;
}

uint64_t TurnClock::get_turn(TimePoint now, const RouteTable& tier) const {
  const auto entry = offsets_.find(tier.nodes.front().address);
  return (now.time_since_epoch() + (entry == offsets_.end() ? Duration::zero() : entry->second)) /
         turn_duration_;
}

}  // namespace driftless
