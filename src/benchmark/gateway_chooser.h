// Distributes a client's requests over the gateways.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <vector>

#include "common/concurrency/mutex.h"
#include "common/types.h"

namespace driftless {

// Prefers the gateway with the fewest open requests, weighted by its recent latency, and rotates among equal
// ones. Thread-safe.
class GatewayChooser {
 public:
  // A gateway that fails at once would attract all requests, so a failed request counts as open for this
  // long.
  static constexpr Duration kFailurePenalty = std::chrono::seconds(1);

  enum class Availability : uint8_t { kReady, kNeedsHandshake, kExcluded };

  GatewayChooser(size_t gateway_count, bool is_round_robin)
      : is_round_robin_(is_round_robin), open_counts_(gateway_count), latencies_(gateway_count) {}

  // Returns the gateway's index. Each call needs one finish_request. At least one gateway must not be
  // excluded.
  size_t start_request(TimePoint now, absl::FunctionRef<Availability(size_t gateway_index)> get_availability);
  size_t start_request(TimePoint now) {
    return start_request(now, [](size_t /*gateway_index*/) { return Availability::kReady; });
  }
  void finish_request(TimePoint now, size_t gateway_index, bool has_failed);
  void record_latency(TimePoint now, size_t gateway_index, Duration latency);

 private:
  struct RecentLatency {
    double mean_ms = 0;
    TimePoint update_time;
  };
  struct Failure {
    TimePoint expiry_time;
    size_t gateway_index = 0;
  };

  double estimate_latency_ms(TimePoint now, size_t gateway_index) const EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const bool is_round_robin_;
  Mutex mutex_;
  std::vector<size_t> open_counts_ GUARDED_BY(mutex_);
  std::vector<RecentLatency> latencies_ GUARDED_BY(mutex_);
  std::deque<Failure> failures_ GUARDED_BY(mutex_);
  size_t next_index_ GUARDED_BY(mutex_) = 0;
};

}  // namespace driftless
