// Limits the searches on a replica that has just been repaired.
#pragma once

#include <absl/functional/function_ref.h>

#include "common/types.h"

namespace driftless {

// The first replica of a shard to return gets all of the shard's searches, until the others follow. Queueing
// the excess would delay the node's other shards, and get whole searches refused. Not thread-safe.
class ReturnLimiter {
 public:
  void record_return(TimePoint now) { end_time_ = now + kDuration; }

  // get_queueing_delay is that of the node's scan engine.
  [[nodiscard]] bool admit_scan(size_t row_count, absl::FunctionRef<Duration()> get_queueing_delay,
                                TimePoint now) const {
    return now >= end_time_ || row_count < kMinRowCount || get_queueing_delay() <= kMaxQueueingDelay;
  }

 private:
  static constexpr Duration kDuration = std::chrono::seconds(2);
  static constexpr Duration kMaxQueueingDelay = std::chrono::milliseconds(10);
  static constexpr size_t kMinRowCount = 250'000;  // A smaller replica does not overload a node.

  TimePoint end_time_;
};

}  // namespace driftless
