// Limits the searches that a gateway runs at once, so that overload is refused instead of queued.
#pragma once

#include <optional>

#include "search/search_options.h"

namespace driftless {

// A queue is standing if most searches are slow while more arrive than end. The limit then falls to what the
// measured throughput completes in time, by Little's law. A few expensive searches change nothing, and
// neither does the backlog of a stall, which drains. Not thread-safe.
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
  struct Interval {
    TimePoint start_time;
    size_t arrival_count = 0;
    size_t release_count = 0;
    size_t sample_count = 0;
    size_t slow_count = 0;  // Above the median's target.
    size_t late_count = 0;  // Near or above the target latency.
    size_t refusal_count = 0;
  };

  std::chrono::duration<double> get_median_target() const;
  void finish_interval(TimePoint now);

  const Duration target_latency_;
  double refusal_share_ = 0;  // Of the recent arrivals.
  size_t running_count_ = 0;
  size_t min_limit_ = 0;
  double limit_ = kMaxLimit;
  Interval interval_;
  size_t congested_interval_count_ = 0;  // Consecutive ones.
  double previous_sustainable_count_ = 0;
};

}  // namespace driftless
