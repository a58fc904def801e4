// Detects the members that send heartbeats, but cannot follow a model upgrade because their disks hang.
//
// Outside an upgrade, the replication logs detect a hung disk as soon as it delays a write.
#pragma once

#include <set>

#include "controller/planning/cluster_model.h"

namespace driftless {

// Updates MemberState::has_hung_disk, and returns the shards of the nodes for which it has changed.
std::set<ShardId> track_hung_disks(ClusterModel& model, Duration elapsed);

}  // namespace driftless
