// The threads that apply and index the log entries of all replicas of a node, and their backpressure.
#pragma once

#include <atomic>
#include <condition_variable>

#include "common/concurrency/mutex.h"
#include "common/concurrency/thread_pool.h"

namespace driftless {

// Searches preempt the threads that call this. See journal/write-backpressure.md.
void set_write_priority();

// Thread-safe. Starts tasks in submission order. A logged entry must not wait here for long, or later
// writes and scans wait for it. New writes therefore wait before they are logged.
class ApplyQueue {
 public:
  // More queued tasks than this for each thread are a backlog.
  static constexpr size_t kMaxQueuedTasksPerThread = 4;

  // The threads count as blocked when they have started no task for stall_timeout.
  explicit ApplyQueue(size_t thread_count, Duration stall_timeout = std::chrono::milliseconds(250));

  // Returns the task's number. It has started once get_started_count() has reached that.
  uint64_t submit(Callback<void()> task);
  uint64_t get_started_count() const;
  // Counts the running and the queued tasks.
  double get_tasks_per_thread() const;
  // Blocks during a backlog, at most until the tasks that are queued now have started. It returns if the
  // threads are blocked, because only a logged write makes a shard evict the replica on a hung disk.
  void wait_for_capacity();
  // Whether a task has met a backlog within the last second.
  bool has_recent_backlog() const;
  // Waits for running tasks and drops queued ones.
  void stop() { pool_.stop(); }

 private:
  bool has_backlog() const EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void record_start();

  const size_t thread_count_;
  const Duration stall_timeout_;
  mutable Mutex mutex_;
  std::condition_variable task_started_;
  uint64_t submitted_count_ GUARDED_BY(mutex_) = 0;
  uint64_t started_count_ GUARDED_BY(mutex_) = 0;
  std::atomic<uint64_t> finished_count_ = 0;
  // Of the last start of a task, or of a later submission to the empty queue.
  TimePoint progress_time_ GUARDED_BY(mutex_);
  TimePoint backlog_expiry_time_ GUARDED_BY(mutex_);
  ThreadPool pool_;
};

}  // namespace driftless
