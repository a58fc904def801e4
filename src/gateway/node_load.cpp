#include "gateway/node_load.h"

#include <algorithm>
#include <cmath>

namespace driftless {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr double kRetainedShare = 0.8;
constexpr double kMaxSampleRatio = 3;
// An estimate without new samples decays, so that an avoided node is tried again.
constexpr double kEstimateHalfLifeSeconds = 1;
constexpr double kFailureLatencySeconds = 0.5;
constexpr double kFailureHalfLifeSeconds = 0.05;
constexpr double kMinUnitSeconds = 1e-5;
constexpr std::chrono::milliseconds kUnresponsiveDuration{100};

constexpr double kPercentileStep = 0.05;
constexpr double kMinSlowShare = 0.002;
constexpr double kMinHedgeDelaySeconds = 0.004;

double compute_decay(Duration age, double half_life_seconds) {
  return std::exp2(-Seconds(age).count() / half_life_seconds);
}

}  // namespace

void SmoothedSeconds::add_sample(double seconds, double retained_share) {
  seconds_ = seconds_ == 0
                 ? seconds
                 : std::lerp(std::min(seconds, kMaxSampleRatio * seconds_), seconds_, retained_share);
}

NodeLoad::Request NodeLoad::record_request(TimePoint now, uint32_t unit_count) {
  if (pending_unit_count_ == 0) {
    last_progress_time_ = now;
  }
  const double finished_count =
      get_silence_seconds(now) / std::max(unit_time_.get_seconds(), kMinUnitSeconds);
  const double backlog_count = std::max(0.0, pending_unit_count_ - finished_count);
  pending_unit_count_ += unit_count;
  return {now, unit_count, backlog_count + unit_count};
}

void NodeLoad::record_reply(TimePoint now, const Request& request, std::optional<Duration> node_time) {
  const Duration latency = now - request.start_time;
  const Duration work_time = std::min(latency, node_time.value_or(latency));
  const double retained_share =
      kRetainedShare * compute_decay(now - last_sample_time_, kEstimateHalfLifeSeconds);
  network_time_.add_sample(Seconds(latency - work_time).count(), retained_share);
  unit_time_.add_sample(Seconds(work_time).count() / request.queued_unit_count, retained_share);
  last_sample_time_ = now;
  last_progress_time_ = now;
  pending_unit_count_ -= request.unit_count;
}

void NodeLoad::record_failure(TimePoint now, const Request& request) {
  last_failure_time_ = now;
  pending_unit_count_ -= request.unit_count;
}

double NodeLoad::get_silence_seconds(TimePoint now) const {
  return pending_unit_count_ == 0 ? 0 : Seconds(now - last_progress_time_).count();
}

LatencyEstimate NodeLoad::estimate_latency(TimePoint now) const {
  // The estimate of a node with open requests is about to be renewed.
  const double decay =
      pending_unit_count_ == 0 ? compute_decay(now - last_sample_time_, kEstimateHalfLifeSeconds) : 1;
  const double unit_seconds = std::max(decay * unit_time_.get_seconds(), kMinUnitSeconds);
  const double backlog_seconds = std::max(unit_seconds * pending_unit_count_, get_silence_seconds(now));
  const double failure_seconds =
      kFailureLatencySeconds * compute_decay(now - last_failure_time_, kFailureHalfLifeSeconds);
  return {decay * network_time_.get_seconds() + backlog_seconds + failure_seconds, unit_seconds};
}

bool NodeLoad::is_unresponsive(TimePoint now) const {
  return now - last_failure_time_ < kUnresponsiveDuration ||
         Seconds(get_silence_seconds(now)) > kUnresponsiveDuration;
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
