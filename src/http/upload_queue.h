// Makes large request bodies take turns. Private to this module.
//
// Bodies that arrive together would otherwise fill the memory with their beginnings, and none would end.
#pragma once

#include <functional>
#include <list>

#include "common/concurrency/coroutine.h"
#include "common/concurrency/memory_budget.h"
#include "common/concurrency/mutex.h"

namespace driftless {

// Thread-safe.
class UploadQueue {
 public:
  // Reserves byte_count in memory, after the earlier callers. Fails with kOverloaded after the timeout, and
  // once is_cancelled() is true. memory must be empty, and nothing else may use it meanwhile.
  Task<Status> reserve_memory(MemoryReservation& memory, size_t byte_count, Duration timeout,
                              std::function<bool()> is_cancelled);

  bool has_waiters() const;

 private:
  struct Waiter {
    MemoryReservation& memory;
    size_t byte_count = 0;
  };

  // Grants memory to the oldest waiters that fit. Returns whether waiter has it.
  bool admit_waiters(const Waiter& waiter);
  void remove_waiter(const Waiter& waiter);

  mutable Mutex mutex_;
  // Each is in the frame of a call of reserve_memory, and has no memory yet.
  std::list<const Waiter*> waiters_ GUARDED_BY(mutex_);
};

}  // namespace driftless
