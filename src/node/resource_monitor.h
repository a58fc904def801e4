// Measures a node's disk and memory on a thread of its own, because a disk may hang.
#pragma once

#include <atomic>
#include <filesystem>
#include <map>

#include "common/concurrency/event_loop.h"
#include "common/concurrency/mutex.h"
#include "common/types.h"
#include "proto/control.pb.h"

namespace driftless {

// Thread-safe. No call waits for the disk.
class ResourceMonitor {
 public:
  explicit ResourceMonitor(std::filesystem::path database_directory);
  ~ResourceMonitor() { loop_.stop(); }

  // The disk's sizes are zero until they have been read.
  proto::NodeResources get_resources() const;
  bool has_room_for_upgrade() const { return has_room_for_upgrade_; }
  // Of disk space or memory.
  bool has_room_for_bulk_changes() const { return has_room_for_bulk_changes_; }
  // The shard counts as waiting until some time after the last call.
  void record_waiting_snapshot(ShardId shard);

 private:
  void measure_resources();

  const std::filesystem::path database_directory_;
  TimePoint next_listing_time_;  // Used on the loop's thread.
  std::atomic<bool> has_room_for_upgrade_ = true;
  std::atomic<bool> has_room_for_bulk_changes_ = true;
  mutable Mutex mutex_;
  proto::NodeResources resources_ GUARDED_BY(mutex_);
  std::map<ShardId, TimePoint> snapshot_failure_times_ GUARDED_BY(mutex_);
  EventLoop loop_{"resources"};
};

}  // namespace driftless
