#include "search/route_table.h"

#include <algorithm>
#include <array>

#include "common/hash.h"

namespace driftless {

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

Error make_overload_error(ShardId shard) {
  return {
      ErrorCode::kOverloaded,
      fmt::format("the replicas of shard {} are overloaded, or cannot finish this search within timeout_ms",
                  to_underlying(shard))};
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
