#include "benchmark/hedge_policy.h"

#include <algorithm>
#include <cmath>

#include "benchmark/records.h"

namespace driftless {
namespace {

constexpr double kMaxHedgedShare = 0.05;
constexpr double kMaxAvailableHedgeCount = 100;
constexpr double kLostHedgeShare = 0.01;
// A lost hedge multiplies its threshold by this.
constexpr double kThresholdGrowthFactor = 1.05;
// One stall can cause many lost hedges, which together multiply the threshold by at most this.
constexpr double kMaxThresholdGrowthFactor = 2;
constexpr std::array kMinThresholdsS{0.01, 0.02};  // By Trigger.
// A later check shows that the client itself has stalled, so responses may be waiting in its sockets.
constexpr Duration kMaxCheckDelay = std::chrono::milliseconds(5);
constexpr Duration kSocketReadDuration = std::chrono::milliseconds(2);

}  // namespace

TimePoint HedgePolicy::select_trigger(Search& search) const {
  const auto [silence_s, age_s] = thresholds_s_;
  const TimePoint silence_time =
      std::max(search.start_time, response_times_[search.gateway_index]) + convert_seconds(silence_s);
  const TimePoint age_time = search.start_time + convert_seconds(age_s);
  search.trigger = silence_time <= age_time ? Trigger::kSilence : Trigger::kAge;
  search.threshold_s = thresholds_s_[to_underlying(search.trigger)];
  return std::min(silence_time, age_time);
}

HedgePolicy::Search HedgePolicy::start_search(TimePoint now, size_t gateway_index) {
  static const double kDecayFactor = std::pow(kThresholdGrowthFactor, -kLostHedgeShare);
  const MutexLock lock(mutex_);
  available_hedge_count_ = std::min(available_hedge_count_ + kMaxHedgedShare, kMaxAvailableHedgeCount);
  for (size_t index = 0; index < thresholds_s_.size(); ++index) {
    thresholds_s_[index] = std::max(thresholds_s_[index] * kDecayFactor, kMinThresholdsS[index]);
  }
  Search search{gateway_index, now};
  search.check_time = select_trigger(search);
  return search;
}

bool HedgePolicy::try_start_hedge(TimePoint now, Search& search) {
  const MutexLock lock(mutex_);
  if (const TimePoint due_time = select_trigger(search); due_time > now) {
    search.check_time = due_time;
  } else if (now - search.check_time > kMaxCheckDelay) {
    search.check_time = now + kSocketReadDuration;
  } else if (available_hedge_count_ < 1) {
    search.check_time = now + convert_seconds(search.threshold_s);
  } else {
    --available_hedge_count_;
    return true;
  }
  return false;
}

void HedgePolicy::record_response(TimePoint now, size_t gateway_index, bool is_refusal) {
  const MutexLock lock(mutex_);
  response_times_[gateway_index] = now;
  available_hedge_count_ = is_refusal ? 0 : available_hedge_count_;
}

void HedgePolicy::record_lost_hedge(const Search& search) {
  const MutexLock lock(mutex_);
  double& threshold_s = thresholds_s_[to_underlying(search.trigger)];
  threshold_s = std::clamp(kMaxThresholdGrowthFactor * search.threshold_s, threshold_s,
                           threshold_s * kThresholdGrowthFactor);
}

}  // namespace driftless
