// A thread pool that divides its time evenly among flows of tasks.
#pragma once

#include <deque>
#include <future>
#include <map>

#include "common/concurrency/coroutine.h"
#include "common/concurrency/thread_pool.h"

namespace driftless {

// Identifies tasks that share one part of the threads' time, such as those of one client and route.
enum class FlowId : uint64_t { kDefault };

// Start-time fair queuing (Goyal et al., SIGCOMM 1996): a free thread takes the oldest task of the flow that
// has run least. So a task waits for its own flow's backlog, but not for another's. The threads have a lower
// priority than their creator. Thread-safe. Callers bound the work that they submit.
class WorkQueue {
 public:
  WorkQueue(const std::string& thread_name, size_t thread_count)
      : pool_(thread_name, thread_count, lower_thread_priority) {}
  ~WorkQueue() { stop(); }

  void submit(Callback<void()> task, FlowId flow_id = FlowId::kDefault);
  // Waits for running tasks and drops queued ones.
  void stop();

 private:
  // Exists while it has a queued or running task.
  struct Flow {
    std::deque<Callback<void()>> tasks;
    size_t running_count = 0;
    Duration virtual_time{};  // That of the queue when the flow began, plus the time of its tasks.
  };

  void run_next_task();

  Mutex mutex_;
  std::map<FlowId, Flow> flows_ GUARDED_BY(mutex_);
  Duration virtual_time_ GUARDED_BY(mutex_){};  // Of the flow whose task started last.
  bool is_stopped_ GUARDED_BY(mutex_) = false;
  ThreadPool pool_;  // Has one call of run_next_task for each queued task.
};

// Runs work on a thread of queue, or at once if that is null, and resumes on the coroutine's loop. An
// exception of work is thrown there.
template <typename Work>
Task<std::invoke_result_t<Work>> run_in_flow(WorkQueue* queue, FlowId flow_id, Work work) {
  if (queue == nullptr) {
    co_return work();
  }
  std::packaged_task<std::invoke_result_t<Work>()> task(std::ref(work));
  auto result = task.get_future();
  co_await await_callback<bool>([&](auto on_done) {
    queue->submit(
        [&task, on_done = std::move(on_done)]() mutable {
          task();
          on_done(true);
        },
        flow_id);
  });
  co_return result.get();
}

}  // namespace driftless
