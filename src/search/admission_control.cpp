#include "search/admission_control.h"

#include <algorithm>
#include <cmath>

namespace driftless {
namespace {

// The median's target under overload, as a share of the target latency. The 99th percentile is then about
// twice the median. A cluster that is slow without a queue gains nothing from refusals, so the target stays
// above its usual median.
constexpr double kMinMedianShare = 0.4;
constexpr double kMaxMedianShare = 0.75;
constexpr double kUsualMedianFactor = 1.25;
// These durations are multiples of the target latency.
constexpr double kIntervalDuration = 0.25;
constexpr double kOverloadDuration = 5;  // After a refusal.
constexpr double kUsualMedianTimeConstant = 10;
// A few closed-loop clients are never refused, however slow their searches are.
constexpr size_t kMinClusterLimit = 128;
constexpr size_t kMinGatewayLimit = 16;
constexpr size_t kMinSampleCount = 16;
constexpr size_t kStandingIntervalCount = 2;
// The change per interval: small near the target, and larger back to kMaxLimit otherwise.
constexpr double kNearTargetShare = 0.8;
constexpr double kProbingFactor = 1.015;
constexpr double kDecreaseFactor = 0.94;
constexpr double kRecoveryFactor = 1.1;

}  // namespace

AdmissionControl::AdmissionControl(const SearchOptions& options)
    : target_latency_(options.target_latency.value_or(2 * options.objective.latency)) {}

AdmissionControl::Seconds AdmissionControl::get_median_target() const {
  return std::clamp<Seconds>(kUsualMedianFactor * usual_median_, kMinMedianShare * target_latency_,
                             kMaxMedianShare * target_latency_);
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
    interval_.latencies.push_back(*latency);
  }
  if (interval_.release_count >= kMinSampleCount &&
      now - interval_.start_time >= kIntervalDuration * target_latency_) {
    finish_interval(now);
  }
}

void AdmissionControl::finish_interval(TimePoint now) {
  Interval interval = std::exchange(interval_, {.start_time = now});
  const Seconds duration = now - interval.start_time;
  const auto middle = interval.latencies.begin() + std::ssize(interval.latencies) / 2;
  std::ranges::nth_element(interval.latencies, middle);
  const Seconds median = interval.latencies.empty() ? Duration::zero() : *middle;
  const double throughput = static_cast<double>(interval.release_count) / duration.count();
  const double best_throughput = std::max(throughput, std::exchange(previous_throughput_, throughput));
  const auto running_count = static_cast<double>(running_count_);
  const Seconds target = get_median_target();
  const bool is_congested = median > target && interval.arrival_count > interval.release_count &&
                            Seconds(running_count / best_throughput) > kMaxMedianShare * target_latency_;
  congested_interval_count_ = is_congested ? congested_interval_count_ + 1 : 0;
  if (interval.refusal_count != 0) {
    overload_end_time_ = now + std::chrono::round<Duration>(kOverloadDuration * target_latency_);
  }
  const bool is_overloaded = now < overload_end_time_;
  if (median <= target) {
    limit_ *= is_overloaded && median > kNearTargetShare * target ? kProbingFactor : kRecoveryFactor;
  } else if (interval.refusal_count == 0 && congested_interval_count_ >= kStandingIntervalCount) {
    limit_ = std::min(limit_, best_throughput * target.count());
  } else if (is_overloaded && running_count <= std::ceil(limit_)) {
    // Searches from before the last cut would say nothing about the present limit.
    limit_ *= kDecreaseFactor;
  }
  if (!is_overloaded) {
    usual_median_ += (std::min<Seconds>(median, target_latency_) - usual_median_) * kIntervalDuration /
                     kUsualMedianTimeConstant;
  }
  limit_ = std::clamp<double>(limit_, static_cast<double>(min_limit_), kMaxLimit);
}

}  // namespace driftless
