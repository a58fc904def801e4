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
constexpr double kUsualMedianWeight = 0.025;  // Of one interval.
constexpr int kIntervalsPerTargetLatency = 4;
constexpr double kMaxLimitFactor = 1.1;  // Per interval.
// A few closed-loop clients are never refused, however slow their searches are.
constexpr size_t kMinClusterLimit = 128;
// Also the least limit of a gateway, so that an interval can end.
constexpr size_t kMinSampleCount = 16;

}  // namespace

AdmissionControl::AdmissionControl(const SearchOptions& options)
    : target_latency_(options.target_latency.value_or(2 * options.objective.latency)) {}

AdmissionControl::Seconds AdmissionControl::get_median_target() const {
  return std::clamp<Seconds>(kUsualMedianFactor * usual_median_, kMinMedianShare * target_latency_,
                             kMaxMedianShare * target_latency_);
}

Status AdmissionControl::acquire(size_t gateway_count) {
  min_limit_ = std::max(kMinSampleCount, kMinClusterLimit / std::max<size_t>(gateway_count, 2));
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
      now - interval_.start_time >= target_latency_ / kIntervalsPerTargetLatency) {
    finish_interval(now);
  }
}

void AdmissionControl::finish_interval(TimePoint now) {
  Interval interval = std::exchange(interval_, {.start_time = now});
  const Seconds duration = now - interval.start_time;
  const auto middle = interval.latencies.begin() + std::ssize(interval.latencies) / 2;
  std::ranges::nth_element(interval.latencies, middle);
  const Seconds median = interval.latencies.empty() ? Duration::zero() : *middle;
  const double throughput = static_cast<double>(interval.latencies.size()) / duration.count();
  const double best_throughput = std::max(throughput, std::exchange(previous_throughput_, throughput));
  const auto running_count = static_cast<double>(running_count_);
  const Seconds target = get_median_target();
  const double max_running_count = best_throughput * Seconds(kMaxMedianShare * target_latency_).count();
  const bool is_congested = median > target && interval.arrival_count > interval.latencies.size() &&
                            running_count > max_running_count;
  if (std::exchange(was_congested_, is_congested) && is_congested && interval.refusal_count == 0) {
    // The cause may be a stall that has ended, so the first cut is mild.
    limit_ = std::min(limit_, max_running_count);
  } else if (interval.refusal_count == 0 && !is_congested) {
    limit_ *= kMaxLimitFactor;
  } else if (interval.refusal_count != 0 && running_count <= std::ceil(limit_)) {
    // Searches from before the last cut would say nothing about the present limit. The root damps the
    // response, because a change shows only after a search's latency.
    limit_ *=
        std::clamp(std::sqrt(target / std::max(median, target / 2)), 1 / kMaxLimitFactor, kMaxLimitFactor);
  }
  if (limit_ >= kMaxLimit) {
    usual_median_ += (std::min<Seconds>(median, target_latency_) - usual_median_) * kUsualMedianWeight;
  }
  limit_ = std::clamp<double>(limit_, static_cast<double>(min_limit_), kMaxLimit);
}

}  // namespace driftless
