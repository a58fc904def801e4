// Decides which nodes should hold the replicas of each shard.
#pragma once

#include <optional>

#include "placement/zone_rule.h"

namespace driftless {

// Returns a placement on `nodes` that obeys the zone rule and is close to `current`, or nothing if the nodes
// cannot hold a shard. A shard that is not placed yet has an empty replica set in `current`.
//
// The nodes form disjoint groups (node_groups.h), so a search reaches every shard through one node of each
// group, and a node has few peers. Replicas and primaries are spread as evenly as the zones allow, and the
// order varies among a group's shards, which spreads the primaries after a failure too.
//
// Planning again from the result changes nothing, so a new controller starts no move in a settled cluster.
std::optional<Placement> plan_target_placement(const ZoneRule& rule, std::span<const NodeIndex> nodes,
                                               Placement current);

}  // namespace driftless
