// Turns an operation that completes through a callback into a blocking call.
#pragma once

#include <future>
#include <memory>

#include "common/concurrency/event_loop.h"

namespace driftless {

// Calls start with a callback, and returns the result that the callback receives. The operation enforces
// timeout itself; the wait ends a second later only if its event loop has stopped.
template <typename Value, typename Start>
[[nodiscard]] Result<Value> wait_for_result(Duration timeout, Start start) {
  auto promise = std::make_shared<std::promise<Result<Value>>>();
  auto future = promise->get_future();
  start([promise](Result<Value> result) { promise->set_value(std::move(result)); });
  if (future.wait_for(timeout + std::chrono::seconds(1)) != std::future_status::ready) {
    return make_error(ErrorCode::kTimeout, "no reply before the deadline");
  }
  return future.get();
}

// Returns when task has run. The loop must be running, on another thread.
inline void run_on_loop(EventLoop& loop, Callback<void()> task) {
  std::promise<void> done;
  loop.post([&] {
    task();
    done.set_value();
  });
  done.get_future().wait();
}

}  // namespace driftless
