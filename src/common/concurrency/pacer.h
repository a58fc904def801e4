// Pauses background work while searches wait for cores. It needs no scheduling privilege, and also acts where
// priorities do not: between processes, and between virtual cores.
#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <list>
#include <optional>

#include "common/concurrency/mutex.h"
#include "common/concurrency/pacing_budget.h"

namespace driftless {

// Makes threads wait for a PacingBudget, by priority and then in order of arrival. Thread-safe.
class Pacer {
 public:
  // That of the process. It is never destroyed, because static thread pools exit late.
  static Pacer& get_instance();

  // Nothing waits before start() or after stop().
  void start(size_t core_count);
  void stop();

  // See PacingBudget::record_delay. Returns the budget in cores, or nothing if it is unlimited.
  std::optional<double> record_delay(Duration delay);
  bool is_limited() const { return is_limited_.load(std::memory_order_relaxed); }

  // Blocks until the budget has paid for cost, or until deadline. The caller must hold no lock that a search,
  // a write or more urgent work needs.
  void wait_for_budget(WorkPriority priority, Duration cost, TimePoint deadline);

 private:
  using Queue = std::list<std::condition_variable*>;

  Mutex mutex_;
  std::optional<PacingBudget> budget_ GUARDED_BY(mutex_);
  std::array<Queue, kWorkPriorityCount> queues_ GUARDED_BY(mutex_);
  std::atomic<bool> is_limited_ = false;
};

// Sets the priority with which pace_thread() waits on the calling thread. Without one, it returns at once.
void set_work_priority(std::optional<WorkPriority> priority);

// Calls set_background_priority() and set_work_priority(), as the initializer of a ThreadPool's threads.
void set_urgent_priority();
void set_deferrable_priority();

// Waits, for at most a second, until the process's budget has paid for the processor time that this thread
// has used since its last wait. Background work calls it about once a millisecond, and a ThreadPool after
// each task. It takes nanoseconds while the budget is unlimited. See Pacer::wait_for_budget about locks.
void pace_thread();
// The same with this priority, instead of the thread's.
void pace_thread(WorkPriority priority);
// Work that is exempt from pacing calls this instead, so that no later wait pays for its processor time.
void skip_thread_pacing();

}  // namespace driftless
