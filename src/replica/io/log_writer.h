// Group commit: the log writes of all replicas of a node share one thread and its fsyncs.
#pragma once

#include <atomic>
#include <vector>

#include "common/concurrency/mutex.h"
#include "common/concurrency/thread_pool.h"
#include "storage/database.h"

namespace driftless {

// Thread-safe. Writes run in submission order. Each replica has one write in progress, which bounds the
// queue.
class LogWriter {
 public:
  explicit LogWriter(Database& database) : database_(database) {}

  // If on_durable is not null, it runs on the writer's thread after an fsync that covers the write. After
  // any failure, which the database reports to its handler, nothing more is written or confirmed.
  void submit(Callback<Status()> write, Callback<void()> on_durable);
  // Returns how long the last synced group took, or zero if it ended more than two seconds ago.
  Duration get_recent_group_duration() const;
  void stop() { thread_.stop(); }

 private:
  struct Task {
    Callback<Status()> write;
    Callback<void()> on_durable;
  };
  void commit_group();

  Database& database_;
  bool has_failed_ = false;  // Used by the writer's thread only.
  std::atomic<Duration> group_duration_{};
  std::atomic<TimePoint> group_end_time_{};
  Mutex mutex_;
  std::vector<Task> tasks_ GUARDED_BY(mutex_);
  ThreadPool thread_{"log-writer", 1};
};

}  // namespace driftless
