#include "search/route_table.h"

#include <algorithm>
#include <array>

namespace driftless {

ReplicaMask ShardRoute::get_replica_bit(uint32_t node) const {
  return 1U << (std::ranges::find(replica_nodes, node) - replica_nodes.begin());
}

ReplicaMask ShardRoute::get_candidates(ReplicaMask tried_replicas) const {
  const ReplicaMask untried = ((1U << replica_nodes.size()) - 1) & ~tried_replicas;
  return (untried & verified_replicas) != 0 ? untried & verified_replicas : untried;
}

double RouteTable::compute_share(size_t shard_count) const {
  return std::min(1.0, static_cast<double>(shard_count) / static_cast<double>(searchable_shard_count));
}

size_t RouteTable::count_aggregators() const {
  size_t count = 0;
  for (const SliceRoute& slice : slices) {
    count += slice.aggregators.size();
  }
  return count;
}

void RouteTable::summarize_shards() {
  const std::span<const ShardId> ids = shard_map.get_shards();
  all_shards = std::make_shared<const std::vector<ShardId>>(ids.begin(), ids.end());
  searchable_shard_count = std::max<size_t>(
      1, std::ranges::count_if(ids, [this](ShardId shard) { return !get_route(shard).expected_exclusion; }));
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
