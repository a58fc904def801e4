// Finds the replicas that make no progress although their nodes send heartbeats.
#pragma once

#include "controller/planning/cluster_model.h"

namespace driftless {

// Updates ShardState::stalls, and MemberState::last_replica_failure_time and handover_duration. Call it
// whenever model.observed_time has advanced by `elapsed`.
void track_stalled_replicas(ClusterModel& model, Duration elapsed, Duration rebuild_timeout);

// Whether the node's replica has been stalled for rebuild_timeout since its last progress.
bool has_replica_failed(const ShardState& shard, const std::string& node, Duration rebuild_timeout);

// Whether a replica has failed on the node within the last ten rebuild timeouts, and has not recovered.
bool has_recent_replica_failure(const ClusterModel& model, const MemberState& node, Duration rebuild_timeout);

// Whether each shard of the node has a searchable majority without it, and no other live node has the grant.
bool may_grant_rebuild(const ClusterModel& model, const MemberState& node);

}  // namespace driftless
