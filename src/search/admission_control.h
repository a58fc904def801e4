// Limits the searches that a gateway runs at once, so that overload is refused instead of queued.
#pragma once

#include <optional>
#include <vector>

#include "search/search_options.h"

namespace driftless {

// The queueing delay is the median latency minus the base latency, which searches have while few are running.
// Refusals begin when that delay is long and either grows or persists. The limit then holds it at an
// allowance. A few expensive searches and the draining backlog of a stall cause no refusals. Neither do the
// delays of a network or of the hosts of virtual machines, which refusals would not shorten.
// Not thread-safe.
class AdmissionControl {
 public:
  static constexpr size_t kMaxLimit = 8192;
  // From this utilization of its busiest thread, or of all its cores, a gateway may have a queue of its own.
  static constexpr double kBusyUtilization = 0.8;

  // Without admits_bursts, the limit starts at its least value, and rises only while it is reached.
  explicit AdmissionControl(const SearchOptions& options, bool admits_bursts = true);

  // Fails with kOverloaded at the limit. Each success needs one release. Delay the reply to a refused search
  // by the latency objective, or clients that prefer the fewest open requests would all choose this gateway.
  [[nodiscard]] Status acquire(size_t gateway_count);
  // latency is unset for a search whose duration does not reflect the load. external_delay is the part of
  // it that was spent neither on a node nor in a busy gateway.
  void release(TimePoint now, std::optional<Duration> latency, Duration external_delay = {});
  size_t get_running_count() const { return running_count_; }
  double get_limit() const { return limit_; }

 private:
  using Seconds = std::chrono::duration<double>;

  struct Interval {
    TimePoint start_time;
    size_t arrival_count = 0;
    size_t release_count = 0;
    size_t refusal_count = 0;
    size_t max_running_count = 0;
    std::vector<Duration> latencies;
    std::vector<Duration> external_delays;
  };

  void finish_interval(TimePoint now);
  void update_base_latency(TimePoint now, const Interval& interval, Seconds median);
  // Returns the latency that does not count as queueing.
  Seconds update_unqueued_latency(Seconds external_delay);
  Seconds compute_allowance() const;
  bool detect_standing_queue(TimePoint now, Seconds unqueued_latency);

  const Seconds target_latency_;
  const bool admits_bursts_;
  size_t running_count_ = 0;
  size_t min_limit_ = 0;
  double limit_;
  Interval interval_;
  bool was_growing_ = false;
  std::optional<TimePoint> long_queue_start_time_;
  TimePoint last_busy_time_;  // When more searches ran than the least limit.
  Seconds smoothed_median_{};
  Seconds base_latency_{};
  Seconds smoothed_external_delay_{};
  double previous_throughput_ = 0;  // Per second.
  double smoothed_throughput_ = 0;
};

}  // namespace driftless
