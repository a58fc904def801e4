// Limits the searches that a gateway runs at once, so that overload is refused instead of queued.
#pragma once

#include <optional>
#include <vector>

#include "search/search_options.h"

namespace driftless {

// A queue is standing if most searches are slow while more arrive than succeed. The limit then falls to what
// the measured throughput completes in time, by Little's law, and follows the median from there. A few
// expensive searches change nothing, and neither does the backlog of a stall, which drains. Not thread-safe.
class AdmissionControl {
 public:
  static constexpr size_t kMaxLimit = 8192;

  explicit AdmissionControl(const SearchOptions& options);

  // Fails with kOverloaded at the limit. Each success needs one release.
  [[nodiscard]] Status acquire(size_t gateway_count);
  // latency is unset for a search whose duration does not reflect the load.
  void release(TimePoint now, std::optional<Duration> latency);
  double get_limit() const { return limit_; }

 private:
  using Seconds = std::chrono::duration<double>;

  struct Interval {
    TimePoint start_time;
    size_t arrival_count = 0;
    size_t release_count = 0;
    size_t refusal_count = 0;
    std::vector<Duration> latencies;
  };

  Seconds get_median_target() const;
  void finish_interval(TimePoint now);

  const Duration target_latency_;
  Seconds usual_median_{};  // A moving average over the times without refusals.
  size_t running_count_ = 0;
  size_t min_limit_ = 0;
  double limit_ = kMaxLimit;
  Interval interval_;
  bool was_congested_ = false;
  double previous_throughput_ = 0;  // Per second.
};

}  // namespace driftless
