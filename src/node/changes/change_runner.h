// Carries out the running updates and deletes by filter of the shards whose primary this node is. It keeps no
// state that matters: after a failover, the new primary continues from the shard's progress.
#pragma once

#include <map>

#include "common/concurrency/work_queue.h"
#include "replica/replica_host.h"
#include "storage/changes/step_planner.h"

namespace driftless {

// Returns the log payload of a gateway's record. It adds the first step to a start if it can, so that a small
// change takes one entry. It reads the disk.
std::string encode_filter_change(const ReplicaData& data, proto::FilterChangeRecord record);

// Used on the loop's thread, except for the constructor and stop().
class ChangeRunner {
 public:
  ChangeRunner(ReplicaHost& host, EventLoop& loop, size_t thread_count);

  // Call it after a change has started. A timer finds the changes that an earlier primary has left.
  void continue_changes(ShardId shard);
  void stop() { planners_.stop(); }

 private:
  // Where the next step of one change begins, if the proposed steps are applied.
  struct Plan {
    std::string change_id;  // Empty before the first step.
    Version cursor = 0;
    // A state after the change's start, which the index must have reached to list its candidates.
    LogPosition listing_position{};
    ChangeCandidates candidates;
    // No further step may be proposed until the pending ones have ended.
    bool is_exhausted = false;
  };
  struct ShardRun {
    Plan plan;  // Moved to the planning thread while is_planning.
    bool is_planning = false;
    bool has_failed = false;
    size_t pending_step_count = 0;
  };

  // Returns no payload if the call has to be repeated.
  static Result<std::optional<std::string>> plan_next_step(const ReplicaData& data, Plan& plan);
  void propose_step(ShardId shard, Plan plan, Result<std::optional<std::string>> payload);
  void finish_step(ShardId shard, const Status& status);
  void poll_shards();

  ReplicaHost& host_;
  EventLoop& loop_;
  std::map<ShardId, ShardRun> runs_;
  WorkQueue planners_;
};

}  // namespace driftless
