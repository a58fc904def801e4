// Data parallelism for work that outweighs the start of a thread.
#pragma once

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

#include "common/thread_pool.h"

namespace driftless {

// Splits [0, item_count) into ranges of items_per_task, and calls function(first, count) for each, on all
// cores. Returns when all calls have returned. The ranges do not depend on the number of cores.
template <typename Function>
void run_in_parallel(size_t item_count, size_t items_per_task, const Function& function) {
  std::atomic<size_t> next_item = 0;
  const auto run_tasks = [&] {
    for (size_t first = 0; (first = next_item.fetch_add(items_per_task)) < item_count;) {
      function(first, std::min(items_per_task, item_count - first));
    }
  };
  std::vector<std::jthread> threads;
  const size_t thread_count = std::min(get_core_count(), (item_count + items_per_task - 1) / items_per_task);
  for (size_t index = 1; index < thread_count; ++index) {
    threads.emplace_back(run_tasks);
  }
  run_tasks();
}

}  // namespace driftless
