// Places the shards that no search reads beside those from which they are copied, or into which they were
// split.
#pragma once

#include "controller/planning/cluster_model.h"
#include "controller/planning/decision.h"

namespace driftless {

// A child is copied on its parent's nodes, and a split shard that still exists stays with its lowest
// successor. It follows that shard by one replica at a time, within the zone rule. Every shard must have a
// record.
Decision plan_auxiliary_placement(const ClusterModel& model);

}  // namespace driftless
