#include "common/concurrency/parallel.h"

#include <algorithm>
#include <atomic>
#include <memory>
#include <system_error>

#include "common/concurrency/idle_class.h"
#include "common/concurrency/mutex.h"

namespace driftless {
namespace {

class ParallelLoop {
 public:
  ParallelLoop(size_t item_count, size_t items_per_task, absl::FunctionRef<void(size_t, size_t)> function)
      : item_count_(item_count), items_per_task_(items_per_task), function_(function) {}

  // Does not use function_ once all ranges are taken, so a late helper may outlive the caller.
  void run_tasks() {
    for (size_t first = 0; (first = next_item_.fetch_add(items_per_task_)) < item_count_;) {
      const size_t count = std::min(items_per_task_, item_count_ - first);
      function_(first, count);
      const MutexLock lock(mutex_);
      finished_count_ += count;
      if (finished_count_ == item_count_) {
        finished_condition_.notify_one();
      }
    }
  }

  void wait_until_finished() {
    MutexLock lock(mutex_);
    while (finished_count_ < item_count_) {
      finished_condition_.wait(lock);
    }
  }

 private:
  const size_t item_count_;
  const size_t items_per_task_;
  const absl::FunctionRef<void(size_t, size_t)> function_;
  std::atomic<size_t> next_item_ = 0;
  Mutex mutex_;
  std::condition_variable finished_condition_;
  size_t finished_count_ GUARDED_BY(mutex_) = 0;
};

// Returns null while the process cannot start the threads. A pool's threads inherit the priority of the
// caller that creates it.
ThreadPool* get_shared_pool(size_t thread_count) {
  try {
    if (has_background_priority()) {
      static ThreadPool pool("parallel-bg", thread_count, adopt_idle_priority);
      return &pool;
    }
    static ThreadPool pool("parallel", thread_count);
    return &pool;
  } catch (const std::system_error&) {
    return nullptr;
  }
}

}  // namespace

void run_in_parallel(size_t item_count, size_t items_per_task,
                     absl::FunctionRef<void(size_t, size_t)> function) {
  static const size_t helper_count = get_core_count() - 1;
  if (ThreadPool* helpers =
          helper_count > 0 && item_count > items_per_task ? get_shared_pool(helper_count) : nullptr) {
    run_in_parallel(*helpers, helper_count, item_count, items_per_task, function);
  } else {
    ParallelLoop(item_count, items_per_task, function).run_tasks();
  }
}

void run_in_parallel(ThreadPool& helpers, size_t helper_count, size_t item_count, size_t items_per_task,
                     absl::FunctionRef<void(size_t, size_t)> function) {
  const auto loop = std::make_shared<ParallelLoop>(item_count, items_per_task, function);
  const size_t thread_count = std::min(helper_count + 1, (item_count + items_per_task - 1) / items_per_task);
  for (size_t index = 1; index < thread_count; ++index) {
    helpers.submit([loop] { loop->run_tasks(); });
  }
  loop->run_tasks();
  loop->wait_until_finished();
}

}  // namespace driftless
