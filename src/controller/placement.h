// Decides which nodes hold the replicas of a shard.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace driftless {

// Orders "node-2" before "node-10".
struct NodeNameOrder {
  bool operator()(std::string_view left, std::string_view right) const {
    return left.size() != right.size() ? left.size() < right.size() : left < right;
  }
};

// Returns the shard's nodes in order of preference for the primary role. Replicas go round-robin to
// consecutive nodes, so the nodes' replica counts differ by at most one and each node has few peers. The
// order varies among the shards of the same nodes, which spreads primaries before and after a failure.
// replica_count must be from 1 to nodes.size().
std::vector<std::string> place_shard(uint32_t shard, uint32_t replica_count,
                                     std::span<const std::string> nodes);

}  // namespace driftless
