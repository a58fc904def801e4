// The shards that left this gateway's last write unanswered, or a read, with which many writes begin.
// Heartbeats do not show that: the nodes may all reach the controller, but not each other.
#pragma once

#include <map>
#include <string>

#include "common/concurrency/event_loop.h"
#include "common/concurrency/mutex.h"

namespace driftless {

enum class ShardCallKind : uint8_t { kRead, kWrite };

// Thread-safe.
class WriteFailures {
 public:
  WriteFailures() { publish_count(0); }

  // Ignores a call that ended within the time of a failover. The failure expires on loop,
  // since no later call may come to clear it.
  void record_timeout(EventLoop& loop, ShardId shard, ShardCallKind kind, TimePoint start_time,
                      std::string message);
  // A read does not clear the failure of a write.
  void record_success(ShardId shard, ShardCallKind kind);

  std::map<ShardId, std::string> list_messages() const;

 private:
  struct Failure {
    std::string message;
    TimePoint time;
    ShardCallKind kind = ShardCallKind::kRead;
  };

  static void publish_count(size_t shard_count);

  mutable Mutex mutex_;
  std::map<ShardId, Failure> failures_ GUARDED_BY(mutex_);
};

}  // namespace driftless
