// Chooses the nodes that a request for several shards goes to.
#pragma once

#include <span>
#include <vector>

#include "gateway/routing/topology.h"

namespace driftless {

struct NodeAssignment {
  uint32_t node = 0;
  std::vector<uint32_t> shards;
};

enum class ReplicaChoice {
  kFewestNodes,  // A greedy weighted set cover, which needs the fewest messages.
  kSpread,       // Each node gets few shards, and mostly the same ones, so its pass over memory is short.
};

// Both functions assign each of shards to one node, and prefer lightly loaded nodes.
// candidate_masks is indexed by shard. It has a bit for each replica that may be chosen, at least one for
// each of shards, and none for the other shards.

// A node that would finish well after the others passes some of its shards to other replicas.
std::vector<NodeAssignment> choose_scan_replicas(const Topology& topology, std::span<const uint32_t> shards,
                                                 std::span<const uint32_t> candidate_masks,
                                                 ReplicaChoice choice);

std::vector<NodeAssignment> choose_text_replicas(const Topology& topology, std::span<const uint32_t> shards,
                                                 std::span<const uint32_t> candidate_masks);

}  // namespace driftless
