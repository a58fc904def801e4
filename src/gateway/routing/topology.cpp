#include "gateway/routing/topology.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

#include "common/hash.h"

namespace driftless {

ShardId Topology::find_shard(std::string_view passage_id) const {
  return compute_shard(passage_id, shards.size());
}

uint32_t Topology::add_replica(uint32_t shard, uint32_t node) {
  const auto replica_index = static_cast<uint32_t>(shards[shard].replica_nodes.size());
  shards[shard].replica_nodes.push_back(node);
  nodes[node].replicas.push_back({shard, replica_index});
  return replica_index;
}

void Topology::inherit_loads(const Topology* previous) {
  absl::flat_hash_map<std::string, std::shared_ptr<NodeLoads>> loads_by_address;
  if (previous != nullptr) {
    for (const NodeRoute& node : previous->nodes) {
      loads_by_address[node.address] = node.loads;
    }
  }
  for (NodeRoute& node : nodes) {
    const std::shared_ptr<NodeLoads>& loads = loads_by_address[node.address];
    node.loads = loads ? loads : std::make_shared<NodeLoads>();
  }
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
