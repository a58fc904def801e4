// Carries out the running updates and deletes by filter of the shards whose primary this node is. It keeps no
// state that matters: after a failover, the new primary continues from the shard's progress.
#pragma once

#include <map>

#include "common/concurrency/work_queue.h"
#include "membership/key_replica.h"
#include "replica/replica_host.h"
#include "storage/changes/step_planner.h"

namespace driftless {

// Returns the log payload of a gateway's record. It adds the first step to a start if it can, so that a small
// change takes one entry. That step shrinks with replica_count, the number of replicas on this node. It reads
// the disk.
std::string encode_filter_change(const ReplicaData& data, proto::FilterChangeRecord record,
                                 size_t replica_count);

// Used on the loop's thread, except for the constructor and stop().
class ChangeRunner {
 public:
  ChangeRunner(ReplicaHost& host, EventLoop& loop, const KeyReplica& keys, size_t thread_count);

  // Call it after a change has started. A timer finds the changes that an earlier primary has left.
  void continue_changes(ShardId shard);
  void stop() { planners_.stop(); }

 private:
  // Where the next step begins, if the proposed steps are applied. It covers the changes that were running
  // at its first step, one after another, so that small ones share a round trip of the log.
  struct Plan {
    // The IDs of those changes, and of the ones whose last step has been planned.
    std::vector<std::string> change_ids;
    std::vector<std::string> planned_ids;
    // A state after their starts, which the index must have reached to list their candidates.
    LogPosition listing_position{};
    // Of the change that is partly planned. Its ID is empty if there is none.
    std::string change_id;
    Version cursor = 0;
    ChangeCandidates candidates;
    // No further step may be proposed until the pending ones have ended.
    bool is_exhausted = false;
  };
  struct PlannedStep {
    std::string payload;
    size_t large_step_weight = 0;           // How many large steps it counts as.
    std::vector<std::string> blocked_keys;  // Their writes wait until the step has ended.
  };
  struct ShardRun {
    Plan plan;  // Moved to the planning thread while is_planning.
    bool is_planning = false;
    bool has_failed = false;
    size_t pending_step_count = 0;
    size_t pending_large_step_count = 0;
    // The proposed large steps, and the time of the last one or of the run's start.
    size_t large_step_count = 0;
    TimePoint large_step_time = Clock::now();
    bool has_turn = false;  // From the planning of a paced step until no step is pending.
  };

  // Returns no step if the call has to be repeated. With is_disk_full, an update takes only the steps that
  // writes wait for.
  Result<std::optional<PlannedStep>> plan_next_step(const ReplicaData& data, Plan& plan, bool is_disk_full,
                                                    const StepLimits& limits) const;
  // Searches wait for the unapplied steps of every shard that they scan. Beside them, the node's shards
  // therefore take turns, with one small step each.
  bool is_turn_taken() const;
  // Whether the node has fewer than max_large_step_count_ large steps that are being planned or are pending.
  // Every other write waits behind them in the apply queues.
  bool has_step_capacity() const;
  // Call it when run has fewer steps than before. Continues the other shards that have waited longest.
  void end_turn(ShardRun& run);
  // True if the shard's next step has to wait, because the node is short of memory or disk space.
  bool is_throttled(ShardId shard, const ShardRun& run) const;
  // Returns the entry that ends the first running change whose key has been revoked, if there is one.
  std::optional<PlannedStep> plan_revocation(const proto::ShardState& state) const;
  void propose_step(ShardId shard, Plan plan, Result<std::optional<PlannedStep>> result);
  void finish_step(ShardId shard, const PlannedStep& step, const Status& status);
  void poll_shards();

  ReplicaHost& host_;
  EventLoop& loop_;
  const KeyReplica& keys_;
  const size_t max_large_step_count_;
  std::map<ShardId, ShardRun> runs_;
  WorkQueue planners_;
};

}  // namespace driftless
