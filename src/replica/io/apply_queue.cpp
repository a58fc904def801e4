#include "replica/io/apply_queue.h"

#include "common/concurrency/search_precedence.h"

namespace driftless {
namespace {

constexpr Duration kBacklogRetention = std::chrono::seconds(1);
// From a task's submission. So a backlog, or searches that never pause, cannot make a member look stalled.
constexpr Duration kMaxYieldAge = std::chrono::milliseconds(100);

}  // namespace

void set_write_priority() {
  lower_thread_priority();
  shorten_time_slice();
}

ApplyQueue::ApplyQueue(size_t thread_count, Duration stall_timeout)
    : thread_count_(thread_count),
      stall_timeout_(stall_timeout),
      pool_("apply", thread_count, set_write_priority) {}

uint64_t ApplyQueue::submit(Callback<void()> task) {
  uint64_t task_number = 0;
  {
    const MutexLock lock(mutex_);
    if (submitted_count_++ == started_count_) {
      progress_time_ = Clock::now();
    } else if (has_backlog()) {
      backlog_expiry_time_ = Clock::now() + kBacklogRetention;
    }
    task_number = submitted_count_;
  }
  pool_.submit([this, yield_deadline = Clock::now() + kMaxYieldAge, task = std::move(task)]() mutable {
    record_start();
    set_yield_deadline(yield_deadline);
    task();
    ++finished_count_;
  });
  return task_number;
}

uint64_t ApplyQueue::get_started_count() const {
  const MutexLock lock(mutex_);
  return started_count_;
}

double ApplyQueue::get_tasks_per_thread() const {
  const MutexLock lock(mutex_);
  return static_cast<double>(submitted_count_ - finished_count_) / static_cast<double>(thread_count_);
}

void ApplyQueue::record_start() {
  {
    const MutexLock lock(mutex_);
    ++started_count_;
    progress_time_ = Clock::now();
  }
  task_started_.notify_all();
}

void ApplyQueue::wait_for_capacity() {
  MutexLock lock(mutex_);
  const uint64_t awaited_count = submitted_count_;
  while (has_backlog() && started_count_ < awaited_count && Clock::now() < progress_time_ + stall_timeout_) {
    task_started_.wait_until(lock, progress_time_ + stall_timeout_);
  }
}

bool ApplyQueue::has_backlog() const {
  return submitted_count_ - started_count_ > kMaxQueuedTasksPerThread * thread_count_;
}

bool ApplyQueue::has_recent_backlog() const {
  const MutexLock lock(mutex_);
  return Clock::now() < backlog_expiry_time_;
}

}  // namespace driftless
