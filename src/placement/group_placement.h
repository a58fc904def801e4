// Spreads the replicas and primaries of one group's shards over its nodes.
#pragma once

#include "placement/node_groups.h"

namespace driftless {

// Returns a replica set within the group for each element of `current`. It keeps the current replicas and
// primaries unless the zone rule or the balance requires a change.
Placement place_within_group(const ZoneRule& rule, const NodeGroup& group, const Placement& current);

}  // namespace driftless
