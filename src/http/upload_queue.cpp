#include "http/upload_queue.h"

#include <absl/cleanup/cleanup.h>

namespace driftless {
namespace {

constexpr std::chrono::milliseconds kUploadPollInterval{50};

}  // namespace

Task<Status> UploadQueue::reserve_memory(MemoryReservation& memory, size_t byte_count, Duration timeout,
                                         std::function<bool()> is_cancelled) {
  const Waiter waiter{memory, byte_count};
  {
    const MutexLock lock(mutex_);
    waiters_.push_back(&waiter);
  }
  // Also runs if the loop is destroyed during the wait.
  const absl::Cleanup cleanup = [&] { remove_waiter(waiter); };
  for (const TimePoint deadline = Clock::now() + timeout; !admit_waiters(waiter);) {
    if (Clock::now() >= deadline || is_cancelled()) {
      co_return make_error(ErrorCode::kOverloaded,
                           "the bodies of the requests in progress leave no room for another {} bytes",
                           byte_count);
    }
    co_await sleep_for(kUploadPollInterval);
  }
  co_return Status();
}

bool UploadQueue::has_waiters() const {
  const MutexLock lock(mutex_);
  return !waiters_.empty();
}

bool UploadQueue::admit_waiters(const Waiter& waiter) {
  const MutexLock lock(mutex_);
  while (!waiters_.empty() && waiters_.front()->memory.try_resize(waiters_.front()->byte_count)) {
    waiters_.pop_front();
  }
  return waiter.memory.get_byte_count() != 0;
}

void UploadQueue::remove_waiter(const Waiter& waiter) {
  const MutexLock lock(mutex_);
  waiters_.remove(&waiter);
}

}  // namespace driftless
