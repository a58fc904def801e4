// Admits a node's large writes at the rate of its Pacer, and evenly also when that rate is too low for their
// timeouts. Writes that all reached their deadline at once would delay searches more than unpaced ones.
#pragma once

#include "common/concurrency/pacer.h"

namespace driftless {

// Thread-safe.
class BulkAdmission {
 public:
  explicit BulkAdmission(Pacer& pacer) : pacer_(pacer) {}

  // Call it when a write arrives, and then wait_for_turn() with the same size, in the same order.
  void add_write(size_t size_bytes);
  // The size of the writes that wait for their tickets, and so arrive after the queued ones.
  void set_unsent_bytes(size_t size_bytes);
  // Blocks for at most half of the time from arrival_time to deadline.
  void wait_for_turn(size_t size_bytes, TimePoint arrival_time, TimePoint deadline);
  // The part of wait_for_turn() that reads no clock. Returns when the write proceeds without any budget.
  TimePoint take_turn(size_t size_bytes, TimePoint now, TimePoint latest_time);

 private:
  Pacer& pacer_;
  Mutex turn_mutex_;  // Held during a wait.
  Mutex mutex_;
  size_t queued_bytes_ GUARDED_BY(mutex_) = 0;
  size_t unsent_bytes_ GUARDED_BY(mutex_) = 0;
};

}  // namespace driftless
