// Limits the searches on a replica that has just been repaired.
#pragma once

#include "common/types.h"

namespace driftless {

// The first replica of a shard to return gets all of the shard's searches, until the others follow. Queueing
// the excess would delay the node's other shards, and get whole searches refused. Not thread-safe.
class ReturnLimiter {
 public:
  void record_return(TimePoint now) { end_time_ = now + kDuration; }

  // latency_ratio is the node's scan latency divided by its target.
  [[nodiscard]] bool admit_scan(size_t row_count, double latency_ratio, TimePoint now) const {
    return now >= end_time_ || row_count < kMinRowCount || latency_ratio <= kMaxLatencyRatio;
  }

 private:
  static constexpr Duration kDuration = std::chrono::seconds(2);
  static constexpr double kMaxLatencyRatio = 1.5;
  static constexpr size_t kMinRowCount = 250'000;  // A smaller replica does not overload a node.

  TimePoint end_time_;
};

}  // namespace driftless
