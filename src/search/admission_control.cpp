#include "search/admission_control.h"

#include <algorithm>
#include <cmath>

namespace driftless {
namespace {

// Queueing delays, as shares of the target latency. Refusals begin at a growing or at a standing one, and
// then hold the allowed one.
constexpr double kGrowingDelayShare = 0.75;
constexpr double kStandingDelayShare = 0.5;
constexpr double kAllowedDelayShare = 0.2;
constexpr int kStandingTargetLatencyCount = 5;  // The least duration of a standing queue.
// Of the target latency. It is the base latency of a gateway whose first searches exceed the target.
constexpr double kFallbackBaseShare = 0.25;
// Of the target latency. A longer external delay counts as queueing, because it may be a queue that nobody
// measures, such as that of a saturated link.
constexpr double kMaxExternalDelayShare = 2;
constexpr double kIntervalWeight = 0.25;  // In the moving averages.
constexpr int kIntervalsPerTargetLatency = 4;
constexpr double kMaxLimitFactor = 1.1;  // Per interval.
// A few closed-loop clients are never refused, however slow their searches are.
constexpr size_t kMinClusterLimit = 128;
// Also the least limit of a gateway, so that an interval can end.
constexpr size_t kMinSampleCount = 16;

Duration find_median(std::vector<Duration>& samples) {
  const auto middle = samples.begin() + std::ssize(samples) / 2;
  std::ranges::nth_element(samples, middle);
  return samples.empty() ? Duration::zero() : *middle;
}

}  // namespace

AdmissionControl::AdmissionControl(const SearchOptions& options, bool admits_bursts)
    : target_latency_(options.target_latency.value_or(2 * options.objective.latency)),
      admits_bursts_(admits_bursts),
      limit_(admits_bursts ? kMaxLimit : 0) {}

Status AdmissionControl::acquire(size_t gateway_count) {
  min_limit_ = std::max(kMinSampleCount, kMinClusterLimit / std::max<size_t>(gateway_count, 2));
  limit_ = std::max(limit_, static_cast<double>(min_limit_));
  ++interval_.arrival_count;
  if (static_cast<double>(running_count_) >= limit_) {
    ++interval_.refusal_count;
    return make_error(ErrorCode::kOverloaded,
                      "the gateway is at its current limit of {:.0f} running searches", limit_);
  }
  interval_.max_running_count = std::max(interval_.max_running_count, ++running_count_);
  return {};
}

void AdmissionControl::release(TimePoint now, std::optional<Duration> latency, Duration external_delay) {
  --running_count_;
  ++interval_.release_count;
  if (latency) {
    interval_.latencies.push_back(*latency);
    interval_.external_delays.push_back(external_delay);
  }
  if (interval_.release_count >= kMinSampleCount &&
      now - interval_.start_time >= target_latency_ / kIntervalsPerTargetLatency) {
    finish_interval(now);
  }
}

void AdmissionControl::finish_interval(TimePoint now) {
  Interval interval = std::exchange(interval_, {.start_time = now, .max_running_count = running_count_});
  const Seconds duration = now - interval.start_time;
  const Seconds median = find_median(interval.latencies);
  update_base_latency(now, interval, median);
  const Seconds unqueued_latency = update_unqueued_latency(find_median(interval.external_delays));

  // By Little's law, this many searches run at a given queueing delay.
  const double throughput = static_cast<double>(interval.latencies.size()) / duration.count();
  const double best_throughput = std::max(throughput, std::exchange(previous_throughput_, throughput));
  const auto compute_running_count = [&](double delay_share) {
    return best_throughput * (unqueued_latency + delay_share * target_latency_).count();
  };
  const auto running_count = static_cast<double>(running_count_);
  smoothed_throughput_ = std::lerp(smoothed_throughput_, throughput, kIntervalWeight);
  const Seconds target = unqueued_latency + compute_allowance();
  const bool is_growing = median > target && interval.arrival_count > interval.latencies.size() &&
                          running_count > compute_running_count(kGrowingDelayShare);
  const bool keeps_growing = std::exchange(was_growing_, is_growing) && is_growing;
  // A gateway's queue can be stable under overload, because the other gateways' refusals make room for it.
  const bool is_standing = detect_standing_queue(now, unqueued_latency);
  if (interval.refusal_count == 0 && (keeps_growing || is_standing)) {
    // The cause may be a stall that has ended, so the first cut is mild.
    limit_ = std::min(limit_, compute_running_count(kStandingDelayShare));
  } else if (interval.refusal_count == 0 && !is_growing && admits_bursts_) {
    limit_ *= kMaxLimitFactor;
  } else if (interval.refusal_count != 0 && running_count <= std::ceil(limit_)) {
    // Searches from before the last cut would say nothing about the present limit. The root damps the
    // response, because a change shows only after a search's latency.
    limit_ *=
        std::clamp(std::sqrt(target / std::max(median, target / 2)), 1 / kMaxLimitFactor, kMaxLimitFactor);
  }
  limit_ = std::clamp<double>(limit_, static_cast<double>(min_limit_), kMaxLimit);
}

// The gateways share the nodes' queues. With a fixed allowance, the one with the highest base latency would
// take all the capacity. So the allowance grows as a gateway's throughput falls: it is the geometric mean of
// a fixed delay and of the one that the least limit causes.
AdmissionControl::Seconds AdmissionControl::compute_allowance() const {
  const double least_limit_delay = static_cast<double>(min_limit_) / std::max(smoothed_throughput_, 1.0);
  return std::min(Seconds(std::sqrt(least_limit_delay * kAllowedDelayShare * target_latency_.count())),
                  kStandingDelayShare * target_latency_);
}

// The base latency rises only if so few searches have run that no refusal could have shortened them, and for
// so long that the other gateways have cut their queues too.
void AdmissionControl::update_base_latency(TimePoint now, const Interval& interval, Seconds median) {
  if (interval.latencies.empty()) {
    return;
  }
  if (smoothed_median_ == Seconds::zero()) {
    smoothed_median_ = median;
    const Seconds shortest = std::ranges::min(interval.latencies);
    base_latency_ = shortest < target_latency_ ? shortest : kFallbackBaseShare * target_latency_;
  }
  smoothed_median_ += (median - smoothed_median_) * kIntervalWeight;
  if (interval.max_running_count > min_limit_) {
    last_busy_time_ = now;
  }
  if (smoothed_median_ < base_latency_ ||
      now - last_busy_time_ >= kStandingTargetLatencyCount * target_latency_) {
    base_latency_ = smoothed_median_;
  }
}

AdmissionControl::Seconds AdmissionControl::update_unqueued_latency(Seconds external_delay) {
  smoothed_external_delay_ += (external_delay - smoothed_external_delay_) * kIntervalWeight;
  return std::clamp(std::max(external_delay, smoothed_external_delay_), base_latency_,
                    base_latency_ + kMaxExternalDelayShare * target_latency_);
}

bool AdmissionControl::detect_standing_queue(TimePoint now, Seconds unqueued_latency) {
  if (smoothed_median_ - unqueued_latency <= kStandingDelayShare * target_latency_) {
    long_queue_start_time_.reset();
    return false;
  }
  long_queue_start_time_ = long_queue_start_time_.value_or(now);
  return now - *long_queue_start_time_ >= kStandingTargetLatencyCount * target_latency_;
}

}  // namespace driftless
