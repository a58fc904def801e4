// Divides nodes into disjoint groups. All replicas of a shard belong in one group.
#pragma once

#include "placement/zone_rule.h"

namespace driftless {

using NodeGroup = std::vector<NodeIndex>;

// Returns as many groups as the zone rule allows, each of which can hold a whole shard. Nodes that share many
// shards of `current` stay together, and otherwise consecutive ones do. Leftover nodes enlarge as few groups
// as spreading them within their zones allows. Returns no group if the nodes cannot hold a shard.
std::vector<NodeGroup> form_node_groups(const ZoneRule& rule, std::span<const NodeIndex> nodes,
                                        const Placement& current);

}  // namespace driftless
