// The threads of a node for the requests that read stored texts: those with text conditions or groups.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>

#include "common/concurrency/parallel.h"
#include "common/concurrency/work_queue.h"
#include "replica/replica_host.h"
#include "words/text/characters.h"

namespace driftless {

// Thread-safe. A request blocks a thread while it waits for the disk or the scan engine, so there are more
// threads than cores. They have a low priority, so that ordinary searches keep their latency.
class TextWorkers {
 public:
  TextWorkers(const ReplicaHost& host, size_t core_count)
      : host_(host),
        core_count_(core_count),
        pool_("text-conditions", std::max<size_t>(2, core_count), lower_thread_priority),
        request_queue_("text-conditions", std::max(kMinThreadCount, 2 * core_count)) {
    pool_.submit(get_word_characters);
  }

  // Fails with kOverloaded if too many requests are unfinished.
  [[nodiscard]] Status check_admission() const {
    return request_count_ < kMaxRequestCount
               ? Status()
               : make_error(ErrorCode::kOverloaded, "{} requests with text conditions are unfinished",
                            kMaxRequestCount);
  }

  void submit_request(Callback<void()> request, FlowId flow_id = FlowId::kDefault) {
    ++request_count_;
    request_queue_.submit(
        [this, request = std::move(request)]() mutable {
          request();
          --request_count_;
        },
        flow_id);
  }

  // See run_in_parallel. It holds its threads until it returns, so keep each call short.
  void run_tasks(size_t task_count, absl::FunctionRef<void(size_t task_index)> run_task) {
    run_in_parallel(pool_, core_count_ - 1, task_count, 1, [&](size_t index, size_t) { run_task(index); });
  }

  const auto& get_task_runner() const { return task_runner_; }

  const ReplicaHost& get_host() const { return host_; }
  size_t get_core_count() const { return core_count_; }
  void stop() {
    request_queue_.stop();
    pool_.stop();
  }

 private:
  static constexpr size_t kMinThreadCount = 8;
  static constexpr size_t kMaxRequestCount = 512;

  const ReplicaHost& host_;
  const size_t core_count_;
  std::atomic<size_t> request_count_ = 0;
  ThreadPool pool_;  // For run_tasks.
  const std::function<void(size_t, absl::FunctionRef<void(size_t)>)> task_runner_ =
      std::bind_front(&TextWorkers::run_tasks, this);
  WorkQueue request_queue_;
};

}  // namespace driftless
