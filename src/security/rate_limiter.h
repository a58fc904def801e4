// Limits the requests of one API key.
#pragma once

#include <algorithm>
#include <atomic>

#include "common/types.h"

namespace driftless {

// The generic cell rate algorithm, with a burst of one second. Thread-safe.
class RateLimiter {
 public:
  // max_rate is per second, and positive.
  explicit RateLimiter(double max_rate)
      : max_rate_(max_rate),
        interval_(std::chrono::duration_cast<Duration>(std::chrono::duration<double>(1 / max_rate))) {}

  double get_max_rate() const { return max_rate_; }

  // Returns zero, or else the time after which a retry would succeed.
  Duration acquire_request(TimePoint now) {
    const Duration tolerance = std::max<Duration>(std::chrono::seconds(1) - interval_, Duration::zero());
    TimePoint arrival_time = arrival_time_.load();
    do {
      if (arrival_time > now + tolerance) {
        return arrival_time - tolerance - now;
      }
    } while (!arrival_time_.compare_exchange_weak(arrival_time, std::max(arrival_time, now) + interval_));
    return Duration::zero();
  }

  // Charges for the further parts of an admitted request. Later requests wait for them.
  void charge_requests(size_t count) {
    TimePoint arrival_time = arrival_time_.load();
    while (!arrival_time_.compare_exchange_weak(arrival_time,
                                                arrival_time + interval_ * static_cast<int64_t>(count))) {
    }
  }

 private:
  const double max_rate_;
  const Duration interval_;
  std::atomic<TimePoint> arrival_time_{};  // When the next request is due at max_rate_.
};

}  // namespace driftless
