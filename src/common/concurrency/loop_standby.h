// Lets event loops make a call that is nearly always quick but may block, without a handoff to another
// thread.
#pragma once

#include <absl/functional/function_ref.h>

#include <thread>

#include "common/concurrency/event_loop.h"
#include "common/concurrency/mutex.h"

namespace driftless {

// While such a call is blocked, a standby thread runs the loop's other tasks.
class LoopStandby {
 public:
  // Call it from a posted task of loop that does nothing else, and for one loop at a time. `call` must be
  // safe beside the loop's other tasks. They never run on two threads at once.
  void run_blocking_call(EventLoop& loop, absl::FunctionRef<void()> call);
  // Call it periodically, on a thread that no call blocks. Starts the standby if a call has taken `timeout`.
  void replace_blocked_thread(Duration timeout);

 private:
  Mutex mutex_;
  EventLoop* calling_loop_ GUARDED_BY(mutex_) = nullptr;
  TimePoint call_start_time_ GUARDED_BY(mutex_);
  std::jthread standby_ GUARDED_BY(mutex_);
};

}  // namespace driftless
