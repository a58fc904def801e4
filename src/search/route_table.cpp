#include "search/route_table.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <map>

namespace driftless {
namespace {

ShardRoute make_group_route(const ShardRoute& route) {
  ShardRoute result{.replica_nodes = route.replica_nodes,
                    .expected_exclusion = route.expected_exclusion,
                    .read_majority = route.read_majority,
                    .is_returning = route.is_returning};
  std::ranges::sort(result.replica_nodes);
  for (const uint32_t node : route.replica_nodes) {
    if ((route.verified_replicas & route.get_replica_bit(node)) != 0) {
      result.verified_replicas |= result.get_replica_bit(node);
    }
  }
  return result;
}

void build_groups(RouteTable& routes) {
  using Key = std::tuple<std::vector<uint32_t>, ReplicaMask, std::optional<size_t>, std::optional<ShardId>>;
  std::map<Key, size_t> group_indexes;
  std::vector<std::shared_ptr<std::vector<ShardId>>> shard_lists;
  routes.groups.clear();
  routes.shard_groups.assign(routes.shards.size(), {});
  for (const ShardId shard : *routes.all_shards) {
    ShardRoute route = make_group_route(routes.get_route(shard));
    const auto [entry, is_new] = group_indexes.try_emplace(
        {route.replica_nodes, route.verified_replicas, route.read_majority,
         route.expected_exclusion || route.is_returning ? std::optional(shard) : std::nullopt},
        routes.groups.size());
    if (is_new) {
      routes.groups.push_back(
          {std::move(route), shard_lists.emplace_back(std::make_shared<std::vector<ShardId>>())});
    }
    shard_lists[entry->second]->push_back(shard);
    routes.shard_groups[to_underlying(shard)] = {shard, static_cast<ShardSetId>(entry->second)};
  }
}

}  // namespace

ReplicaMask ShardRoute::get_replica_bit(uint32_t node) const {
  return 1U << (std::ranges::find(replica_nodes, node) - replica_nodes.begin());
}

ReplicaMask ShardRoute::get_candidates(ReplicaMask tried_replicas) const {
  const ReplicaMask untried = ((1U << replica_nodes.size()) - 1) & ~tried_replicas;
  return (untried & verified_replicas) != 0 ? untried & verified_replicas : untried;
}

size_t RouteTable::count_shards(std::span<const ShardSetId> sets) const {
  size_t shard_count = 0;
  for (const ShardSetId set : sets) {
    shard_count += get_shards(set).size();
  }
  return shard_count;
}

bool RouteTable::has_any_shard(std::span<const ShardSetId> sets,
                               std::span<const ShardId> selected_shards) const {
  return std::ranges::any_of(sets, [&](ShardSetId set) {
    return std::ranges::any_of(
        get_shards(set), [&](ShardId shard) { return std::ranges::binary_search(selected_shards, shard); });
  });
}

ShardList RouteTable::list_shards(std::span<const ShardSetId> sets) const {
  if (sets.size() == 1 && is_group(sets.front())) {
    return groups[to_underlying(sets.front())].shards;
  }
  auto result = std::make_shared<std::vector<ShardId>>();
  for (const ShardSetId set : sets) {
    std::ranges::copy(get_shards(set), std::back_inserter(*result));
  }
  return result;
}

ShardSetList RouteTable::find_sets(std::span<const ShardId> selected_shards) const {
  const bool has_all_shards = selected_shards.size() == shard_map.get_shards().size();
  const std::span<const ShardId> counted_shards =
      has_all_shards ? std::span<const ShardId>() : selected_shards;
  std::vector<size_t> selected_counts(groups.size());
  for (const ShardId shard : counted_shards) {
    ++selected_counts[to_underlying(get_group(shard))];
  }
  const auto is_whole = [&](uint32_t index) {
    return has_all_shards || selected_counts[index] == groups[index].shards->size();
  };
  ShardSetList sets;
  for (uint32_t index = 0; index < groups.size(); ++index) {
    if (is_whole(index)) {
      sets.push_back(ShardSetId{index});
    }
  }
  for (const ShardId shard : counted_shards) {
    if (!is_whole(to_underlying(get_group(shard)))) {
      sets.push_back(get_single_set(shard));
    }
  }
  return sets;
}

double RouteTable::compute_share(size_t shard_count) const {
  return std::min(1.0, static_cast<double>(shard_count) / static_cast<double>(searchable_shard_count));
}

void RouteTable::summarize_shards() {
  const std::span<const ShardId> ids = shard_map.get_shards();
  all_shards = std::make_shared<const std::vector<ShardId>>(ids.begin(), ids.end());
  searchable_shard_count = std::max<size_t>(
      1, std::ranges::count_if(ids, [this](ShardId shard) { return !get_route(shard).expected_exclusion; }));
  build_groups(*this);
  static std::atomic<uint64_t> table_count;
  serial_number = ++table_count;
}

proto::ExclusionReason select_exclusion_reason(proto::ExclusionReason left, proto::ExclusionReason right) {
  // An overloaded replica is healthy, and so is its shard.
  constexpr std::array kByPrecedence{proto::EXCLUSION_OVERLOADED, proto::EXCLUSION_REPAIRING,
                                     proto::EXCLUSION_DRIFTED, proto::EXCLUSION_UNVERIFIED,
                                     proto::EXCLUSION_UNREACHABLE};
  return std::ranges::find(kByPrecedence, left) <= std::ranges::find(kByPrecedence, right) ? left : right;
}

bool is_caused_by_load(proto::ExclusionReason reason) {
  return reason == proto::EXCLUSION_OVERLOADED || reason == proto::EXCLUSION_DELAYED;
}

proto::ExclusionReason get_exclusion_reason(ErrorCode code) {
  switch (code) {
    case ErrorCode::kOverloaded:
      return proto::EXCLUSION_OVERLOADED;
    case ErrorCode::kTimeout:
      return proto::EXCLUSION_DELAYED;
    case ErrorCode::kDrifted:
      return proto::EXCLUSION_DRIFTED;
    case ErrorCode::kSpaceMismatch:
      return proto::EXCLUSION_UNVERIFIED;
    default:
      return proto::EXCLUSION_UNREACHABLE;
  }
}

}  // namespace driftless
