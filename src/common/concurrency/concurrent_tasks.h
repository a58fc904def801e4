// Runs several coroutines at once.
#pragma once

#include <functional>

#include "common/concurrency/coroutine.h"
#include "common/result.h"

namespace driftless {

using IndexedTask = std::function<Task<Status>(size_t index)>;

// Runs run_task for each index below task_count, in order and max_concurrency at a time, on the caller's
// executor. After an error it starts no more, and returns that error once the running ones have ended. An
// exception of a task counts as kInternal.
Task<Status> run_concurrently(size_t task_count, size_t max_concurrency, const IndexedTask& run_task);

}  // namespace driftless
