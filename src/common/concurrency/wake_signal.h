// Wakes polling threads without ever waiting for them.
//
// glibc's notify_all() blocks until the threads that its previous call woke have run. With waiters of a low
// priority on busy cores, that takes milliseconds.
#pragma once

#include <atomic>
#include <cstdint>

#include "common/types.h"

namespace driftless {

// An event count. A waiter reads the count, looks for work, and then waits with that count. Thread-safe.
class WakeSignal {
 public:
  uint32_t get_count() const { return count_; }
  // Returns at once if wake_all() has been called since get_count() gave seen_count. It may return early.
  void wait_for(uint32_t seen_count, Duration timeout);
  void wake_all();

 private:
  std::atomic<uint32_t> count_ = 0;
  std::atomic<uint32_t> waiter_count_ = 0;
};

}  // namespace driftless
