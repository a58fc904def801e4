// The limits of one request, which every coroutine that works for it can look up.
//
// The scope is part of the coroutine's executor, so awaited and spawned coroutines inherit it, and the shared
// steps (run_work, call_any_replica and visit_shards) apply it to a route that knows nothing about it.
#pragma once

#include <memory>
#include <stop_token>

#include "common/concurrency/coroutine.h"
#include "common/concurrency/work_queue.h"
#include "common/result.h"

namespace driftless {

// Immutable, and so thread-safe.
struct RequestScope {
  std::stop_token disconnect;
  FlowId flow = FlowId::kDefault;  // Of its tasks on the workers.
  // How many shards it may call at once, since each call holds copies of its filter.
  size_t max_shard_concurrency = SIZE_MAX;
};

using TaskExecutor = Task<>::executor_type;

// Returns an executor of loop whose coroutines have the scope.
TaskExecutor make_scoped_executor(EventLoop& loop, RequestScope scope);

// Returns null outside a request, and in an ordinary search. The result is valid while the coroutine runs.
const RequestScope* find_request_scope(const TaskExecutor& executor);

// Fails once the client of the request has disconnected. Succeeds without a scope.
[[nodiscard]] Status check_client_connected(const TaskExecutor& executor);

}  // namespace driftless
