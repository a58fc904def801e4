// The scan threads that wait for work.
#pragma once

#include <condition_variable>
#include <deque>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "common/concurrency/mutex.h"
#include "common/concurrency/search_precedence.h"

namespace driftless {

// The caller's mutex guards it. The thread that has waited least is woken first, because its core has the
// warmest caches and is the least likely to have been given to another virtual machine.
//
// Each thread has its own condition variable. With a shared one, glibc's notification can block until the
// thread that was notified before it has got a core.
class IdleThreads {
 public:
  using Wakeups = absl::InlinedVector<std::condition_variable*, 4>;

  explicit IdleThreads(size_t thread_count) : threads_(thread_count) {}
  ~IdleThreads() { set_scan_threads_saturated(false); }

  void wait_for_wakeup(size_t thread_index, MutexLock& lock) {
    Thread& thread = threads_[thread_index];
    thread.is_idle = true;
    idle_threads_.push_back(&thread);
    set_scan_threads_saturated(false);
    thread.condition.wait(lock, [&] { return !thread.is_idle; });
    --waking_count_;
  }

  // Pass the result to wake_threads(), preferably after the mutex is unlocked.
  [[nodiscard]] Wakeups take_threads(size_t max_count) {
    Wakeups wakeups;
    for (; wakeups.size() < max_count && !idle_threads_.empty(); idle_threads_.pop_back()) {
      idle_threads_.back()->is_idle = false;
      wakeups.push_back(&idle_threads_.back()->condition);
    }
    waking_count_ += wakeups.size();
    if (!wakeups.empty() && idle_threads_.empty()) {
      set_scan_threads_saturated(true);
    }
    return wakeups;
  }

  static void wake_threads(const Wakeups& wakeups) {
    for (std::condition_variable* condition : wakeups) {
      condition->notify_one();
    }
  }

  // Returns how many threads have been taken, and have yet to run.
  size_t get_waking_count() const { return waking_count_; }

 private:
  struct Thread {
    std::condition_variable condition;
    bool is_idle = false;
  };

  std::deque<Thread> threads_;
  std::vector<Thread*> idle_threads_;
  size_t waking_count_ = 0;
};

}  // namespace driftless
