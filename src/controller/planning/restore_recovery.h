// Recovers the decisions that etcd has lost, when it was restored from an older snapshot.
//
// Members learn only committed decisions. So a member that knows a newer one than etcd shows that etcd was
// rolled back, or that this controller is deposed, in which case it can commit nothing. Nodes keep each
// shard's newest configuration on disk, also after its replica has moved away. Every activation involves a
// member of any majority of the previous voters, so a majority's reports reveal a lost one.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "controller/planning/cluster_model.h"
#include "controller/planning/decision.h"
#include "replication/planner.h"

namespace driftless {

class RestoreRecovery {
 public:
  // Keeps the configurations, spaces, splits, nodes and cluster version in request that are newer than the
  // model's records.
  void collect_lost_decisions(const ClusterModel& model, const proto::HeartbeatRequest& request);

  // While this is true, the records are known to be stale, and no member may be sent a view of them.
  bool has_lost_decisions() const {
    return spaces_ || shard_map_ || cluster_version_ || !configurations_.empty() || !missing_nodes_.empty();
  }

  // Returns the records that restore some of the lost decisions. Requires has_lost_decisions().
  Decision plan_recovery(const ClusterModel& model) const;

  // Forgets what the model's records now cover.
  void discard_recovered(const ClusterModel& model);

 private:
  std::map<ShardId, proto::ShardConfiguration> configurations_;
  std::map<std::string, proto::Member> missing_nodes_;  // By name.
  std::optional<uint32_t> cluster_version_;
  std::optional<proto::SpaceSettings> spaces_;
  std::optional<proto::ShardMap> shard_map_;
  bool is_target_published_ = false;
};

// Returns the members that request knows of, and that the model neither has nor knows to be removed.
std::vector<proto::Member> list_missing_members(const ClusterModel& model,
                                                const proto::HeartbeatRequest& request);

// False for an empty replica, whose node may have lost its disk, and with it the decisions that it knew.
bool has_log(const ShardState& shard, const std::string& node, const proto::ReplicaReport& report);

// Whether the replica has seen a later epoch than the configuration's.
bool has_later_epoch(const proto::ReplicaReport& report, const proto::ShardConfiguration& configuration);

// The same for any report of this tenure, also of a node that has failed since.
bool has_later_epoch(const ShardState& shard);

// Call it before next replaces the shard's configuration. is_inherited means that this tenure did not plan
// it.
void track_inheritance(ShardState& shard, const proto::ShardConfiguration& next, bool is_inherited);

// A shard without a record is placed only if no node can hold an earlier placement. Returns why the shard has
// to wait, or an empty string.
std::string check_earlier_placement(const ClusterModel& model, const ShardState& shard);

// An inherited configuration may be changed only after a majority of its voters has reported a log and no
// newer configuration, or when every voter has reported or is among lost_nodes. Returns why the shard has to
// wait, or an empty string.
std::string check_unconfirmed_configuration(const ShardState& shard,
                                            std::span<const std::string> lost_nodes = {});

// Returns the least number of the next epoch. If an epoch that etcd has lost were issued again, two different
// log entries could have the same epoch and position. A lost epoch may be known only to an unreachable node,
// so the number then jumps to a random value above the Unix time. It exceeds every lost epoch unless the
// clock was set back, and even then equals a given one with a probability of at most 2^-20.
Epoch compute_epoch_floor(const ClusterModel& model, const ShardState& shard);

// For a node whose stored view is behind its log, or damaged. If a replica is ahead of the
// configuration, the in-sync set is unknown, and planning is safe only once every voter has reported or is
// lost. Returns why the shard has to wait, or an empty string.
std::string check_stale_configuration(const ShardState& shard, const ReplicaReports& reports,
                                      std::span<const std::string> lost_nodes = {});

}  // namespace driftless
