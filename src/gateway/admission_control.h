// Limits the searches that a gateway runs at once, so that overload is refused instead of queued.
#pragma once

#include <mutex>
#include <optional>

#include "common/types.h"

namespace driftless {

// As in CoDel (Nichols and Jacobson, 2012), a queue is standing if even the fastest search of each interval
// exceeds the target. Then the limit falls to what the measured throughput completes within the target, by
// Little's law. A burst or a short stall changes nothing. Thread-safe.
class AdmissionControl {
 public:
  static constexpr size_t kMinLimit = 64;
  static constexpr size_t kMaxLimit = 8192;

  explicit AdmissionControl(Duration target_latency) : target_latency_(target_latency) {}

  // Fails with kOverloaded at the limit. Each success needs one release.
  [[nodiscard]] Status acquire();
  // latency is unset for a search whose duration does not reflect the load.
  void release(TimePoint now, std::optional<Duration> latency);
  // Nodes have refused a scan, so the queue is treated as standing at once.
  void record_node_overload();

 private:
  struct Interval {
    TimePoint start_time;
    size_t completed_count = 0;
    std::optional<Duration> min_latency;
    bool has_node_overload = false;
    bool has_refusal = false;
  };

  void finish_interval(TimePoint now);

  const Duration target_latency_;
  std::mutex mutex_;
  size_t running_count_ = 0;
  double limit_ = kMaxLimit;
  Interval interval_;
  TimePoint last_uncongested_time_;
};

}  // namespace driftless
