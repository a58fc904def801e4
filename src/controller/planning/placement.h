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

// Returns each shard's nodes, in order of preference for the primary role. The nodes' replica counts differ
// by at most one.
//
// Consecutive nodes form disjoint groups that hold the same shards, so a search reaches every shard through
// one node of each group, and a node fences with few peers. Leftover nodes join the last group, whose shards
// go round-robin. The order varies among a group's shards, which spreads primaries before and after a
// failure. replica_count must be from 1 to nodes.size().
std::vector<std::vector<std::string>> place_shards(uint32_t shard_count, uint32_t replica_count,
                                                   std::span<const std::string> nodes);

}  // namespace driftless
