#include "search/admission_control.h"

#include <algorithm>
#include <cmath>

namespace driftless {
namespace {

// The median's target, as a share of the target latency. Under overload, the 99th percentile is about twice
// the median. A cluster that is slow without a queue gains little from refusals, so the target starts higher,
// and falls as the refused share rises from half of kHeavyRefusalShare to all of it.
constexpr double kMaxMedianShare = 0.75;
constexpr double kMinMedianShare = 0.42;
constexpr double kHeavyRefusalShare = 0.4;
// Scans share passes, so throughput grows with latency. While few searches come near the target, a lower
// limit would only waste capacity.
constexpr double kLateShare = 0.7;
constexpr double kMaxLateFraction = 0.02;
constexpr double kRefusalSmoothingWeight = 0.2;
// A few closed-loop clients are never refused, however slow their searches are.
constexpr size_t kMinClusterLimit = 128;
constexpr size_t kMinGatewayLimit = 16;
constexpr size_t kMinSampleCount = 16;
constexpr size_t kStandingIntervalCount = 2;
// The change per interval: small near the target, and larger back to kMaxLimit otherwise.
constexpr double kProbingFactor = 1.015;
constexpr double kDecreaseFactor = 0.94;
constexpr double kRecoveryFactor = 1.1;

}  // namespace

AdmissionControl::AdmissionControl(const SearchOptions& options)
    : target_latency_(options.target_latency.value_or(2 * options.objective.latency)) {}

std::chrono::duration<double> AdmissionControl::get_median_target() const {
  return target_latency_ * std::lerp(kMaxMedianShare, kMinMedianShare,
                                     std::clamp(2 * refusal_share_ / kHeavyRefusalShare - 1, 0.0, 1.0));
}

Status AdmissionControl::acquire(size_t gateway_count) {
  min_limit_ = std::max(kMinGatewayLimit, kMinClusterLimit / std::max<size_t>(gateway_count, 2));
  ++interval_.arrival_count;
  if (static_cast<double>(running_count_) >= limit_) {
    ++interval_.refusal_count;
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
    interval_.slow_count += *latency > get_median_target() ? 1 : 0;
    interval_.late_count += *latency > kLateShare * target_latency_ ? 1 : 0;
  }
  if (interval_.release_count >= kMinSampleCount && now - interval_.start_time >= get_median_target() / 2) {
    finish_interval(now);
  }
}

void AdmissionControl::finish_interval(TimePoint now) {
  const Interval interval = std::exchange(interval_, {.start_time = now});
  const double sustainable_count =
      static_cast<double>(interval.sample_count) * (get_median_target() / (now - interval.start_time));
  const bool is_median_slow = 2 * interval.slow_count > interval.sample_count;
  const bool is_slow = is_median_slow && static_cast<double>(interval.late_count) >
                                             kMaxLateFraction * static_cast<double>(interval.sample_count);
  congested_interval_count_ =
      is_slow && interval.arrival_count > interval.release_count ? congested_interval_count_ + 1 : 0;
  if (!is_slow) {
    limit_ *= is_median_slow ? kProbingFactor : kRecoveryFactor;
  } else if (interval.refusal_count != 0) {
    // Searches from before the last cut say nothing about the present limit.
    limit_ *= static_cast<double>(running_count_) <= limit_ ? kDecreaseFactor : 1;
  } else if (congested_interval_count_ >= kStandingIntervalCount) {
    limit_ = std::min(limit_, std::max(sustainable_count, previous_sustainable_count_));
  }
  const double refusal_share = static_cast<double>(interval.refusal_count) /
                               std::max(1.0, static_cast<double>(interval.arrival_count));
  refusal_share_ = std::lerp(refusal_share_, refusal_share, kRefusalSmoothingWeight);
  previous_sustainable_count_ = sustainable_count;
  limit_ = std::clamp<double>(limit_, static_cast<double>(min_limit_), kMaxLimit);
}

}  // namespace driftless
