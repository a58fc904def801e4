#include "search/admission_control.h"

#include <algorithm>

namespace driftless {
namespace {

// Under overload, the 99th percentile exceeds the median by about this factor.
constexpr double kTailRatio = 2.2;
// A few closed-loop clients are never refused, however slow their searches are.
constexpr size_t kMinClusterLimit = 128;
constexpr size_t kMinGatewayLimit = 16;
constexpr size_t kMinSampleCount = 16;
constexpr size_t kStandingIntervalCount = 2;
// The change per interval: slow while the limit is reached, and faster back to kMaxLimit otherwise.
constexpr double kAdjustmentFactor = 1.03;
constexpr double kRecoveryFactor = 1.1;

}  // namespace

AdmissionControl::AdmissionControl(const SearchOptions& options)
    : median_target_(std::chrono::duration_cast<Duration>(
          options.target_latency.value_or(2 * options.objective.latency) / kTailRatio)) {}

Status AdmissionControl::acquire(size_t gateway_count) {
  min_limit_ = std::max(kMinGatewayLimit, kMinClusterLimit / std::max<size_t>(gateway_count, 2));
  ++interval_.arrival_count;
  if (static_cast<double>(running_count_) >= limit_) {
    interval_.has_refusal = true;
    return make_error(ErrorCode::kOverloaded,
                      "the gateway is at its current limit of {:.0f} running searches", limit_);
  }
  ++running_count_;
  return {};
}

void AdmissionControl::release(TimePoint now, std::optional<Duration> latency) {
  --running_count_;
  ++interval_.release_count;
  if (latency) {
    ++interval_.sample_count;
    interval_.slow_count += *latency > median_target_ ? 1 : 0;
  }
  if (interval_.release_count >= kMinSampleCount && now - interval_.start_time >= median_target_ / 2) {
    finish_interval(now);
  }
}

void AdmissionControl::finish_interval(TimePoint now) {
  const Interval interval = std::exchange(interval_, {.start_time = now});
  const double sustainable_count =
      static_cast<double>(interval.sample_count) *
      (std::chrono::duration<double>(median_target_) / (now - interval.start_time));
  const bool is_slow = 2 * interval.slow_count > interval.sample_count;
  congested_interval_count_ =
      is_slow && interval.arrival_count > interval.release_count ? congested_interval_count_ + 1 : 0;
  if (!is_slow) {
    limit_ *= interval.has_refusal ? kAdjustmentFactor : kRecoveryFactor;
  } else if (interval.has_refusal) {
    // Searches from before the last cut say nothing about the present limit.
    limit_ /= static_cast<double>(running_count_) <= limit_ ? kAdjustmentFactor : 1;
  } else if (congested_interval_count_ >= kStandingIntervalCount) {
    limit_ = std::min(limit_, std::max(sustainable_count, previous_sustainable_count_));
  }
  previous_sustainable_count_ = sustainable_count;
  limit_ = std::clamp<double>(limit_, static_cast<double>(min_limit_), kMaxLimit);
}

}  // namespace driftless
