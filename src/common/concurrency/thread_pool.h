// Threads for tasks that block or compute.
#pragma once

#include <condition_variable>
#include <deque>
#include <string>
#include <thread>
#include <vector>

#include "common/concurrency/mutex.h"
#include "common/types.h"

namespace driftless {

// Starts tasks in submission order. Thread-safe. Callers bound the work that they submit.
class ThreadPool {
 public:
  // Each thread first calls initialize_thread, if it is set.
  ThreadPool(const std::string& thread_name, size_t thread_count, void (*initialize_thread)() = nullptr);
  ~ThreadPool();

  void submit(Callback<void()> task);
  // Submits task, and waits until it has run or has been dropped.
  void run_task(Callback<void()> task);
  size_t get_queue_length() const;
  // Waits for running tasks and drops queued ones.
  void stop();

 private:
  void run_tasks();

  mutable Mutex mutex_;
  std::condition_variable task_available_;
  std::deque<Callback<void()>> tasks_ GUARDED_BY(mutex_);
  bool stopping_ GUARDED_BY(mutex_) = false;
  std::vector<std::jthread> threads_;
};

// Returns the number of cores in this process's affinity mask, or its control group's quota if that is lower.
size_t get_core_count();

// Returns the processor time that the calling thread has used.
Duration get_thread_cpu_time();

// Lets the calling thread preempt busy ones when it wakes up, without a larger share of the processor.
// It has no effect before Linux 6.12.
void shorten_time_slice();

// Leaves three quarters of a shared core to a thread of the former priority, when that needs it.
void lower_thread_priority();

// Gives the calling thread the cores that other threads leave idle, and at least a tenth of a busy one. That
// tenth completes background work under any load, and bounds the wait for a lock that the thread holds. It
// cannot be undone, and new threads inherit it. journal/repair-throttle.md compares other priorities.
void set_background_priority();
bool has_background_priority();

// Names the calling thread for profilers. Linux keeps 15 characters.
void set_thread_name(const std::string& name);

}  // namespace driftless
