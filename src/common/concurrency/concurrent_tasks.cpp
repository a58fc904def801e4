#include "common/concurrency/concurrent_tasks.h"

#include <algorithm>
#include <memory>

#include "common/exception_report.h"

namespace driftless {
namespace {

struct TaskQueue {
  size_t task_count = 0;
  size_t next_index = 0;
  size_t running_count = 0;
  Status status;
  Callback<void(Status)> on_done;
};

Task<> drain_queue(std::shared_ptr<TaskQueue> queue, const IndexedTask& run_task) {
  while (queue->status && queue->next_index < queue->task_count) {
    Status status;
    try {
      status = co_await run_task(queue->next_index++);
    } catch (const std::exception& exception) {
      status = tl::unexpected(report_exception(exception));
    }
    if (queue->status) {
      queue->status = status;
    }
  }
  if (--queue->running_count == 0) {
    std::exchange(queue->on_done, nullptr)(queue->status);
  }
}

}  // namespace

Task<Status> run_concurrently(size_t task_count, size_t max_concurrency, const IndexedTask& run_task) {
  if (task_count == 0) {
    co_return Status();
  }
  const auto executor = co_await boost::asio::this_coro::executor;
  co_return co_await await_callback<Status>([&](Callback<void(Status)> on_done) {
    const auto queue = std::make_shared<TaskQueue>();
    queue->task_count = task_count;
    queue->running_count = std::min(max_concurrency, task_count);
    queue->on_done = std::move(on_done);
    for (size_t remaining_count = queue->running_count; remaining_count > 0; --remaining_count) {
      spawn_task(executor, drain_queue(queue, run_task));
    }
  });
}

}  // namespace driftless
