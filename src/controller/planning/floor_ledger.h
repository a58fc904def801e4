// The controller's side of the epoch floors: which are stored, and which the floor shard is asked to store.
// See docs/internals/unfenced-scans.md.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "common/types.h"
#include "proto/epoch_floor.pb.h"
#include "replication/planner.h"

namespace driftless {

// Has no I/O or clock. It lives for one tenure.
class FloorLedger {
 public:
  // history is that of the floor shard's record in etcd. is_blocked means that the planner can issue no epoch
  // for it. Call it periodically, with ClusterModel::observed_time.
  void set_floor_shard_state(Duration now, Epoch history, bool is_blocked);
  // Takes the stable floors that a replica of the floor shard has reported.
  void record_report(const proto::EpochFloors& floors);
  // Takes the result of each planning of a shard that has a floor.
  void record_plan(ShardId shard, const ShardPlan& plan);
  // Takes get_owed_floor() of each configuration in etcd, whichever tenure has stored it.
  void record_owed_floor(ShardId shard, Epoch floor);

  // Its floor is never requested again.
  void remove_shard(ShardId shard);
  FloorEvidence get_evidence(ShardId shard) const;
  // Returns the shards that wait for a floor, if their evidence may have changed since the last call.
  std::vector<ShardId> take_changed_shards();

  // Returns whether get_request() has changed.
  bool update_request();
  // Has no epochs if nothing is to be stored.
  const proto::EpochFloors& get_request() const { return request_; }

 private:
  struct ShardFloor {
    Epoch issued_epoch{};  // Zero until the tenure knows the shard's last epoch.
    Epoch required_floor{};
    Epoch owed_floor{};
    Epoch stored_floor{};  // In history_.
  };

  ShardFloor& get_shard(ShardId shard);
  void notify_waiting_shards();

  std::vector<ShardFloor> shards_;
  // Those with required_floor > stored_floor. One stays here after an activation that did not wait.
  std::set<ShardId> waiting_shards_;
  std::set<ShardId> changed_shards_;
  std::optional<Duration> wait_start_time_;
  Epoch history_{};
  bool has_report_ = false;  // In history_.
  bool is_floor_shard_down_ = false;
  bool is_request_stale_ = false;
  proto::EpochFloors request_;
};

}  // namespace driftless
