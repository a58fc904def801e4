// A thread that runs socket callbacks, posted tasks and timers, one at a time.
#pragma once

#include <memory>
#include <string>

#include "common/types.h"

namespace boost::asio {
class io_context;
}

namespace driftless {

// All methods are thread-safe. Tasks must not block. To shut down, call stop() first, then destroy the
// objects that use the loop, then the loop.
class EventLoop {
 public:
  explicit EventLoop(std::string thread_name);
  ~EventLoop();

  // Runs task later, in posting order.
  void post(Callback<void()> task);
  // Runs task at once if called on the loop's thread, and otherwise posts it.
  void dispatch(Callback<void()> task);
  void post_after(Duration delay, Callback<void()> task);
  // Runs task until stop(), with interval between the end of one run and the start of the next.
  void post_periodically(Duration interval, Callback<void()> task);

  bool is_current_thread() const;
  // Joins the thread. Pending tasks never run.
  void stop();

  boost::asio::io_context& get_context();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Blocks SIGINT and SIGTERM and ignores SIGPIPE. Call it before starting any thread.
void block_termination_signals();
// Returns when SIGINT or SIGTERM arrives.
void wait_for_termination_signal();

}  // namespace driftless
