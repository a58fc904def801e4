#include "common/concurrency/loop_standby.h"

#include <boost/asio/io_context.hpp>

#include "common/concurrency/thread_pool.h"

namespace driftless {
namespace {

constexpr Duration kStopCheckInterval = std::chrono::milliseconds(5);

}  // namespace

void LoopStandby::run_blocking_call(EventLoop& loop, absl::FunctionRef<void()> call) {
  MutexLock lock(mutex_);
  calling_loop_ = &loop;
  call_start_time_ = Clock::now();
  lock.unlock();
  call();
  lock.lock();
  calling_loop_ = nullptr;
  const std::jthread standby = std::move(standby_);  // Its destructor stops and joins it.
  lock.unlock();
}

void LoopStandby::replace_blocked_thread(Duration timeout) {
  const MutexLock lock(mutex_);
  if (calling_loop_ == nullptr || standby_.joinable() || Clock::now() - call_start_time_ < timeout) {
    return;
  }
  standby_ = std::jthread([&context = calling_loop_->get_context()](const std::stop_token& stop) {
    set_thread_name("loop-standby");
    while (!stop.stop_requested() && !context.stopped()) {
      context.run_one_for(kStopCheckInterval);
    }
  });
}

}  // namespace driftless
