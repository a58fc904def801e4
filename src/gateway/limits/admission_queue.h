// Makes the requests of one route wait until the memory that they will work in is free.
#pragma once

#include <list>

#include "common/concurrency/coroutine.h"
#include "common/result.h"

namespace driftless {

// Used on one loop. Freed memory goes to the oldest requests that fit. A request is large if it needs over a
// quarter of the capacity. So that no waiter starves, a request overtakes one only while it and the running
// small requests fit into that quarter, or if it needs at most 1/256 of the capacity.
class AdmissionQueue {
 public:
  AdmissionQueue(size_t capacity_bytes, Duration timeout)
      : capacity_bytes_(capacity_bytes), timeout_(timeout) {}

  // Fails with kOverloaded after the timeout, and sooner if the client disconnects. One request counts as
  // three quarters of the capacity at most, so the largest run one at a time, with room for small ones.
  Task<Status> acquire_memory(size_t byte_count);
  // Call it once for each success, with the same byte_count.
  void release_memory(size_t byte_count);

 private:
  struct Waiter {
    size_t byte_count = 0;
    boost::asio::steady_timer timer;
    bool is_admitted = false;
  };

  size_t compute_charge(size_t byte_count) const { return std::min(byte_count, capacity_bytes_ / 4 * 3); }
  bool is_large(size_t byte_count) const { return byte_count > capacity_bytes_ / 4; }
  bool try_admit(size_t byte_count, bool overtakes_waiter);
  void admit_waiters();

  const size_t capacity_bytes_;
  const Duration timeout_;
  size_t used_bytes_ = 0;
  size_t small_request_bytes_ = 0;  // Part of used_bytes_.
  std::list<Waiter*> waiters_;      // Each is in the frame of a call of acquire_memory.
};

}  // namespace driftless
