// Limits the searches on a replica that has just been repaired.
#pragma once

#include "common/types.h"

namespace driftless {

// The first replica of a shard to return gets all of the shard's searches, until the others follow. Queueing
// the excess would delay the node's other shards, and get whole searches refused. Not thread-safe.
class ReturnLimiter {
 public:
  void record_return(TimePoint now) {
    end_time_ = now + kDuration;
    are_peers_verified_ = false;
  }
  void record_verified_peers() { are_peers_verified_ = true; }

  // Returns true if the caller should ask the other replicas whether they are verified.
  [[nodiscard]] bool try_start_peer_poll(TimePoint now) {
    if (are_peers_verified_ || now >= end_time_ || now < next_poll_time_) {
      return false;
    }
    next_poll_time_ = now + kPollInterval;
    return true;
  }

  // latency_ratio is the node's scan latency divided by its target.
  [[nodiscard]] bool admit_scan(size_t row_count, double latency_ratio, TimePoint now) const {
    return now >= end_time_ || row_count < kMinRowCount ||
           latency_ratio <= (are_peers_verified_ ? kMaxLatencyRatio : kMaxEarlyLatencyRatio);
  }

 private:
  static constexpr Duration kDuration = std::chrono::seconds(2);
  static constexpr Duration kPollInterval = std::chrono::milliseconds(20);
  static constexpr double kMaxLatencyRatio = 1.5;
  // Latency shows an overload too late, so an early replica needs slack for several times its load.
  static constexpr double kMaxEarlyLatencyRatio = 0.4;
  static constexpr size_t kMinRowCount = 250'000;  // A smaller replica does not overload a node.

  TimePoint end_time_;
  TimePoint next_poll_time_;
  bool are_peers_verified_ = false;
};

}  // namespace driftless
