// Coroutines on an EventLoop.
//
// GCC 12 destroys a lambda or aggregate twice if it is a temporary of a co_await expression. Capture by
// reference there, and give other such values a name first.
#pragma once

#include <utility>
// Boost 1.81 uses <utility> without including it.
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "common/concurrency/event_loop.h"

// GCC 12 mistakes the recycling allocator of Asio for a mismatch, in any coroutine that it is inlined into.
#pragma GCC diagnostic ignored "-Wmismatched-new-delete"

namespace driftless {

template <typename Value = void>
using Task = boost::asio::awaitable<Value>;

inline void spawn_task(const Task<>::executor_type& executor, Task<> task) {
  boost::asio::co_spawn(executor, std::move(task), [](const std::exception_ptr& exception) {
    if (exception) {
      std::rethrow_exception(exception);
    }
  });
}

// Runs task on the loop's thread. Thread-safe.
inline void spawn_task(EventLoop& loop, Task<> task) {
  spawn_task(loop.get_context().get_executor(), std::move(task));
}

// Calls start(on_done), and resumes on the coroutine's loop with the value passed to on_done. Any thread may
// call on_done, also before start returns. If it is destroyed without a call, so is the coroutine.
template <typename Value, typename Start>
Task<Value> await_callback(Start start) {
  return boost::asio::async_initiate<const boost::asio::use_awaitable_t<>&, void(Value)>(
      [](auto handler, Start start_operation) {
        start_operation(Callback<void(Value)>([handler = std::move(handler)](Value value) mutable {
          const auto executor = handler.get_executor();
          boost::asio::post(executor, [handler = std::move(handler), value = std::move(value)]() mutable {
            handler(std::move(value));
          });
        }));
      },
      boost::asio::use_awaitable, std::move(start));
}

// Like await_callback, but resumes inside on_done, which saves an iteration of the loop. on_done must be
// called on the coroutine's loop, after start has returned.
template <typename Value, typename Start>
Task<Value> await_loop_callback(Start start) {
  return boost::asio::async_initiate<const boost::asio::use_awaitable_t<>&, void(Value)>(
      std::move(start), boost::asio::use_awaitable);
}

template <typename Value>
Task<Value> make_ready_task(Value value) {
  co_return value;
}

// Resumes after the tasks that are already queued.
inline Task<> yield_to_loop() {
  return boost::asio::post(boost::asio::use_awaitable);
}

inline Task<> sleep_for(Duration duration) {
  boost::asio::steady_timer timer(co_await boost::asio::this_coro::executor, duration);
  co_await timer.async_wait(boost::asio::use_awaitable);
}

}  // namespace driftless
