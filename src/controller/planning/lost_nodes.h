// The operator's declaration that a node's disk is gone for good, and its end.
#pragma once

#include "controller/planning/cluster_model.h"
#include "controller/planning/decision.h"

namespace driftless {

// Extends the node's declaration to the shard. It does not cover running_incarnation, which the node reports
// now: that one has a disk, and may keep serving.
void record_lost_replica(proto::NodeRecord& node, const proto::ShardConfiguration& configuration,
                         Epoch max_known_epoch = {}, Incarnation running_incarnation = 0);

// Whether the declaration holds for the shard: the node has not rejoined it since. applied_point is that of
// the node's replica, if it reports one.
bool is_replica_lost(const proto::NodeRecord& node, const proto::ShardConfiguration& configuration,
                     LogPoint applied_point = {});

// Whether the node was declared lost in this tenure. Only etcd records the end of a declaration, so an
// earlier one may have been revived by a restore. It then says nothing about the node's present disk.
bool is_loss_confirmed(const ClusterModel& model, const MemberState& state);

// No shard waits for the node afterwards. Refuses a running node, unless a shard waits for it.
[[nodiscard]] Result<Decision> plan_node_loss(const ClusterModel& model, const std::string& node);

// Forgets the nodes that host nothing and have not reported since a confirmed declaration. Clears the flag of
// those that are in sync again.
Decision plan_lost_node_cleanup(const ClusterModel& model);

}  // namespace driftless
