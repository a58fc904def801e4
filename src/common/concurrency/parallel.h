// Data parallelism on a process-wide pool of helper threads.
#pragma once

#include <absl/functional/function_ref.h>

#include "common/concurrency/thread_pool.h"

namespace driftless {

// Splits [0, item_count) into ranges of items_per_task, and calls function(first, count) for each, on all
// cores. Returns when all calls have returned. The ranges do not depend on the number of cores. The caller
// takes part, and never waits for a helper that has not started, so calls may nest.
void run_in_parallel(size_t item_count, size_t items_per_task,
                     absl::FunctionRef<void(size_t, size_t)> function);

// The same on the calling thread and at most helper_count threads of helpers, of which the caller may be one.
void run_in_parallel(ThreadPool& helpers, size_t helper_count, size_t item_count, size_t items_per_task,
                     absl::FunctionRef<void(size_t, size_t)> function);

}  // namespace driftless
