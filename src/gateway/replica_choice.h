// Chooses the nodes that a request for several shards goes to.
#pragma once

#include <span>
#include <vector>

#include "gateway/topology.h"

namespace driftless {

struct NodeAssignment {
  uint32_t node = 0;
  std::vector<uint32_t> shards;
};

// Assigns each of shards to one node, by a greedy weighted set cover: few nodes, and lightly loaded ones.
// candidate_masks is indexed by shard. It has a bit for each replica that may be chosen, at least one for
// each of shards, and none for the other shards.
std::vector<NodeAssignment> choose_replicas(const Topology& topology, std::span<const uint32_t> shards,
                                            std::vector<uint32_t> candidate_masks, TimePoint now);

}  // namespace driftless
