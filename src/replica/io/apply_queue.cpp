#include "replica/io/apply_queue.h"

#include <utility>

#include "common/concurrency/idle_class.h"
#include "common/concurrency/search_precedence.h"

namespace driftless {
namespace {

constexpr Duration kBacklogRetention = std::chrono::seconds(1);
// From a task's submission. So a backlog, or searches that never pause, cannot make a member look stalled.
constexpr Duration kMaxYieldAge = std::chrono::milliseconds(100);
// A thread that only polls uses far less in the 5 s after which a member is stalled.
constexpr Duration kMinProgressProcessorTime = std::chrono::milliseconds(100);

}  // namespace

void set_write_priority() {
  lower_thread_priority();
  shorten_time_slice();
}

ApplyQueue::ApplyQueue(size_t thread_count, Duration stall_timeout)
    : thread_count_(thread_count),
      stall_timeout_(stall_timeout),
      pool_("apply", thread_count + 1, set_write_priority) {}

uint64_t ApplyQueue::submit(Callback<void()> task) {
  uint64_t task_number = 0;
  {
    const MutexLock lock(mutex_);
    if (is_stopped_) {
      return submitted_count_;
    }
    queued_tasks_.push_back({std::move(task), Clock::now() + kMaxYieldAge});
    if (submitted_count_++ == started_count_) {
      progress_time_ = Clock::now();
    } else if (has_backlog()) {
      backlog_expiry_time_ = Clock::now() + kBacklogRetention;
    }
    task_number = submitted_count_;
  }
  pool_.submit([this] { run_next_task(); });
  return task_number;
}

uint64_t ApplyQueue::get_started_count() const {
  const MutexLock lock(mutex_);
  return started_count_;
}

double ApplyQueue::get_tasks_per_thread() const {
  const MutexLock lock(mutex_);
  return static_cast<double>(queued_tasks_.size() + running_tasks_.size()) /
         static_cast<double>(thread_count_);
}

TimePoint ApplyQueue::get_next_start_time() const {
  // A spare thread that has finished its task continues at once if the others are still blocked.
  return running_tasks_.size() < thread_count_ ? TimePoint()
                                               : running_tasks_.rbegin()->second.start_time + stall_timeout_;
}

void ApplyQueue::run_next_task() {
  MutexLock lock(mutex_);
  while (!is_stopped_ && Clock::now() < get_next_start_time()) {
    task_finished_.wait_until(lock, get_next_start_time());
  }
  if (is_stopped_) {
    return;
  }
  QueuedTask task = std::move(queued_tasks_.front());
  queued_tasks_.pop_front();
  const uint64_t task_number = ++started_count_;
  progress_time_ = Clock::now();
  running_tasks_[task_number] = {.start_time = progress_time_, .thread = pthread_self()};
  lock.unlock();
  task_started_.notify_all();

  set_yield_deadline(task.yield_deadline);
  task.run();

  lock.lock();
  running_tasks_.erase(task_number);
  lock.unlock();
  task_finished_.notify_all();
}

std::vector<uint64_t> ApplyQueue::poll_computing_tasks() {
  std::vector<uint64_t> task_numbers;
  const MutexLock lock(mutex_);
  for (auto& [number, task] : running_tasks_) {
    const Duration processor_time = read_cpu_time(task.thread);
    if (!task.polled_processor_time) {
      task.polled_processor_time = processor_time;
    } else if (processor_time >= *task.polled_processor_time + kMinProgressProcessorTime) {
      task.polled_processor_time = processor_time;
      task_numbers.push_back(number);
    }
  }
  return task_numbers;
}

void ApplyQueue::stop() {
  MutexLock lock(mutex_);
  is_stopped_ = true;
  // Destroyed after the running tasks have ended, and outside the lock.
  const std::deque<QueuedTask> dropped_tasks = std::exchange(queued_tasks_, {});
  lock.unlock();
  task_finished_.notify_all();
  pool_.stop();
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
