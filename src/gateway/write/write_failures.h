// The shards on which this gateway's last write timed out. Heartbeats do not show that: the nodes may all
// reach the controller, but not each other.
#pragma once

#include <map>
#include <string>

#include "common/concurrency/event_loop.h"
#include "common/concurrency/mutex.h"

namespace driftless {

// Thread-safe.
class WriteFailures {
 public:
  WriteFailures() { publish_count(0); }

  // The failure expires on loop after a few minutes, since no later write may come to clear it.
  void record_timeout(EventLoop& loop, ShardId shard, std::string message);
  void record_commit(ShardId shard);

  std::map<ShardId, std::string> list_messages() const;

 private:
  struct Failure {
    std::string message;
    TimePoint time;
  };

  static void publish_count(size_t shard_count);

  mutable Mutex mutex_;
  std::map<ShardId, Failure> failures_ GUARDED_BY(mutex_);
};

}  // namespace driftless
