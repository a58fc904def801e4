#include "common/concurrency/wake_signal.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

namespace driftless {

void WakeSignal::wait_for(uint32_t seen_count, Duration timeout) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
  const timespec interval{seconds.count(), std::chrono::nanoseconds(timeout - seconds).count()};
  ++waiter_count_;
  syscall(SYS_futex, &count_, FUTEX_WAIT_PRIVATE, seen_count, &interval);
  --waiter_count_;
}

void WakeSignal::wake_all() {
  ++count_;
  if (waiter_count_ > 0) {
    syscall(SYS_futex, &count_, FUTEX_WAKE_PRIVATE, INT_MAX);
  }
}

}  // namespace driftless
