// The threads that apply and index the log entries of all replicas of a node, and their backpressure.
#pragma once

#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <map>
#include <optional>
#include <vector>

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

  // The threads count as blocked when they have started no task for stall_timeout. One spare thread then
  // takes the next tasks, so that a single long entry delays no other shard.
  explicit ApplyQueue(size_t thread_count, Duration stall_timeout = std::chrono::milliseconds(250));

  ~ApplyQueue() { stop(); }

  // Returns the task's number. It has started once get_started_count() has reached that.
  uint64_t submit(Callback<void()> task);
  uint64_t get_started_count() const;
  // Returns the numbers of the running tasks that have used another 100 ms of processor time since a call
  // first saw them, or last returned them. Unlike a task that waits for a hung disk, they make progress.
  std::vector<uint64_t> poll_computing_tasks();
  // Counts the running and the queued tasks.
  double get_tasks_per_thread() const;
  // Blocks during a backlog, at most until the tasks that are queued now have started. It returns if the
  // threads are blocked, because only a logged write makes a shard evict the replica on a hung disk.
  void wait_for_capacity();
  // Whether a task has met a backlog within the last second.
  bool has_recent_backlog() const;
  // Waits for running tasks and drops queued ones.
  void stop();

 private:
  struct QueuedTask {
    Callback<void()> run;
    TimePoint yield_deadline;
  };
  struct RunningTask {
    TimePoint start_time;
    pthread_t thread{};
    std::optional<Duration> polled_processor_time;
  };

  bool has_backlog() const EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns the time from which another task may start.
  TimePoint get_next_start_time() const EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void run_next_task();

  const size_t thread_count_;
  const Duration stall_timeout_;
  mutable Mutex mutex_;
  std::condition_variable task_started_;
  std::condition_variable task_finished_;
  std::deque<QueuedTask> queued_tasks_ GUARDED_BY(mutex_);
  std::map<uint64_t, RunningTask> running_tasks_ GUARDED_BY(mutex_);  // By number.
  bool is_stopped_ GUARDED_BY(mutex_) = false;
  uint64_t submitted_count_ GUARDED_BY(mutex_) = 0;
  uint64_t started_count_ GUARDED_BY(mutex_) = 0;
  // Of the last start of a task, or of a later submission to the empty queue.
  TimePoint progress_time_ GUARDED_BY(mutex_);
  TimePoint backlog_expiry_time_ GUARDED_BY(mutex_);
  ThreadPool pool_;  // Has one call of run_next_task for each queued task.
};

}  // namespace driftless
