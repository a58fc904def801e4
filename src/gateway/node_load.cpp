#include "gateway/node_load.h"

#include <algorithm>
#include <cmath>

namespace driftless {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr double kSmoothingFactor = 0.2;
// An estimate without new samples decays, so that an avoided node is tried again.
constexpr double kHalfLifeSeconds = 0.2;
constexpr double kFailureLatencySeconds = 0.1;
constexpr double kBaseLatencySeconds = 0.0002;
constexpr std::chrono::milliseconds kUnresponsiveDuration{100};

constexpr double kPercentileStep = 0.05;
constexpr double kMinSlowShare = 0.002;
constexpr double kMinHedgeDelaySeconds = 0.004;

}  // namespace

void NodeLoad::record_request(TimePoint now) {
  if (pending_count_++ == 0) {
    last_progress_time_ = now;
  }
}

void NodeLoad::record_reply(TimePoint now, Duration latency) {
  smoothed_latency_seconds_ = std::lerp(get_decayed_latency(now), Seconds(latency).count(), kSmoothingFactor);
  last_sample_time_ = now;
  last_progress_time_ = now;
  --pending_count_;
}

void NodeLoad::record_failure(TimePoint now) {
  smoothed_latency_seconds_ = std::max(get_decayed_latency(now), kFailureLatencySeconds);
  last_sample_time_ = now;
  last_failure_time_ = now;
  --pending_count_;
}

double NodeLoad::get_decayed_latency(TimePoint now) const {
  return smoothed_latency_seconds_ * std::exp2(-Seconds(now - last_sample_time_).count() / kHalfLifeSeconds);
}

double NodeLoad::estimate_latency(TimePoint now) const {
  const double silence_seconds = pending_count_ == 0 ? 0 : Seconds(now - last_progress_time_).count();
  return (kBaseLatencySeconds + std::max(get_decayed_latency(now), silence_seconds)) * (pending_count_ + 1);
}

bool NodeLoad::is_unresponsive(TimePoint now) const {
  return now - last_failure_time_ < kUnresponsiveDuration ||
         (pending_count_ != 0 && now - last_progress_time_ > kUnresponsiveDuration);
}

Duration HedgePolicy::get_delay() const {
  return std::chrono::duration_cast<Duration>(Seconds(std::max(kMinHedgeDelaySeconds, percentile_seconds_)));
}

// Stochastic approximation (Robbins and Monro, 1951): the steps cancel at the percentile.
void HedgePolicy::record_latency(Duration latency) {
  const bool is_above = Seconds(latency).count() > percentile_seconds_;
  const double slow_share = std::max(budget_ratio_ / 2, kMinSlowShare);
  percentile_seconds_ *= 1 + kPercentileStep * (is_above ? 1 - slow_share : -slow_share);
}

void HedgePolicy::record_request() {
  token_count_ = std::min(kMaxTokenCount, token_count_ + budget_ratio_);
}

bool HedgePolicy::try_acquire_hedge() {
  if (token_count_ < 1) {
    return false;
  }
  token_count_ -= 1;
  return true;
}

}  // namespace driftless
