#include "gateway/admission_control.h"

#include <algorithm>

#include "common/metrics.h"

namespace driftless {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr std::chrono::milliseconds kIntervalDuration{100};
// The backlog of a stall drains within this time, unless the load is near the capacity.
constexpr std::chrono::milliseconds kStandingQueueDuration{500};
// The growth per interval: slow while the limit is reached, and fast back to kMaxLimit otherwise.
constexpr double kProbingGrowthFactor = 1.1;
constexpr double kRecoveryGrowthFactor = 1.5;
constexpr double kDecreaseFactor = 0.9;
// The mean latency exceeds the least by about this factor.
constexpr double kHeadroomFactor = 1.5;

}  // namespace

Status AdmissionControl::acquire() {
  const std::lock_guard lock(mutex_);
  if (static_cast<double>(running_count_) >= limit_) {
    interval_.has_refusal = true;
    return make_error(ErrorCode::kOverloaded,
                      "the gateway is at its current limit of {:.0f} running searches", limit_);
  }
  ++running_count_;
  return {};
}

void AdmissionControl::release(TimePoint now, std::optional<Duration> latency) {
  const std::lock_guard lock(mutex_);
  --running_count_;
  if (now - interval_.start_time >= kIntervalDuration) {
    finish_interval(now);
  }
  if (latency) {
    ++interval_.completed_count;
    interval_.min_latency = std::min(*latency, interval_.min_latency.value_or(*latency));
  }
}

void AdmissionControl::record_node_overload() {
  const std::lock_guard lock(mutex_);
  interval_.has_node_overload = true;
}

void AdmissionControl::finish_interval(TimePoint now) {
  static prometheus::Gauge& limit_gauge = get_gauge("search_limit", "Searches that may run at once.");
  const Interval interval = std::exchange(interval_, {.start_time = now});
  const Duration elapsed = now - interval.start_time;
  // An interval that spans an idle period or a stall measures no throughput.
  const bool is_slow = interval.min_latency > target_latency_ && elapsed < kStandingQueueDuration;
  if (!is_slow && !interval.has_node_overload) {
    last_uncongested_time_ = now;
    limit_ *= interval.has_refusal ? kProbingGrowthFactor : kRecoveryGrowthFactor;
  } else if (interval.has_node_overload || interval.has_refusal ||
             now - last_uncongested_time_ >= kStandingQueueDuration) {
    const double sustainable_count =
        static_cast<double>(interval.completed_count) * (Seconds(target_latency_) / elapsed);
    // Once the limit is in force, it falls gently, since throughput varies from interval to interval.
    limit_ = interval.has_refusal ? kDecreaseFactor * limit_
                                  : std::min(limit_, kHeadroomFactor * sustainable_count);
  }
  limit_ = std::clamp<double>(limit_, kMinLimit, kMaxLimit);
  limit_gauge.Set(limit_);
}

}  // namespace driftless
