// A node's part in splits: its primaries log the requested stages, and copy from their parents' replicas. See
// docs/internals/splits.md.
#pragma once

#include <map>

#include "replica/replica_host.h"
#include "storage/shard_copier.h"

namespace driftless {

// Used on the loop's thread, except where noted. It does nothing in a cluster that has never split.
class SplitService {
 public:
  SplitService(ReplicaHost& host, EventLoop& loop, Callback<void()> request_heartbeat);

  // Call it after the view has changed.
  void refresh_splits();
  // Thread-safe.
  void add_to_report(proto::MemberReport& report) const;
  // Joins the worker threads. Call it from another thread.
  void stop() { workers_.stop(); }

 private:
  // Of a shard of which this node is the primary. While a step runs, only that accesses it.
  struct Job {
    ReplicaDataPointer data;
    ReplicaDataPointer parent;
    std::unique_ptr<ShardCopier> copier;  // Null unless both are set.
    // The parent's position up to which the copier has no work.
    std::optional<uint64_t> copied_position;
    Version first_uncleared_version = 0;
  };
  struct Progress {
    std::shared_ptr<Job> job = std::make_shared<Job>();
    bool is_busy = false;
    bool is_caught_up = false;
    std::string error;
    TimePoint retry_time;
  };
  using ImportPlanner = Callback<Result<std::optional<proto::ShardImport>>(Job&)>;

  void advance_shard(ReplicaDriver& driver, const ShardMap& map, Progress& progress);
  void log_stage(ReplicaDriver& driver, proto::SplitStage stage);
  void copy_from_parent(ShardId shard, const ShardMap& map, Progress& progress);
  // Runs plan_import on a worker thread, and logs its result.
  void log_import(ShardId shard, ImportPlanner plan_import);
  void propose_record(ShardId shard, std::string payload);
  void finish_step(ShardId shard, const Status& status);

  ReplicaHost& host_;
  EventLoop& loop_;
  Callback<void()> request_heartbeat_;
  bool has_timer_ = false;
  std::map<ShardId, Progress> shards_;
  mutable Mutex mutex_;
  std::map<ShardId, std::string> reports_ GUARDED_BY(mutex_);  // Serialized.
  // One for each child of a shard.
  ThreadPool workers_{"split", 2, set_write_priority};
};

// Returns the stage that the controller has requested for the shard.
proto::SplitStage find_requested_stage(const ClusterView& view, ShardId shard);

// Whether the replica holds passages that a delete does not reach at once. driver must have data.
bool delays_erasure(const ReplicaDriver& driver, const ShardMap& map);

}  // namespace driftless
