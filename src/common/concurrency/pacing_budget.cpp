#include "common/concurrency/pacing_budget.h"

#include <array>
#include <cmath>

namespace driftless {
namespace {

constexpr Duration kTargetDelay = std::chrono::microseconds(1500);
// Above 1, because a node may use more cores than it has scan threads.
constexpr double kMaxShare = 1.5;
constexpr double kShareIncrement = 0.02;
// The nth consecutive late interval multiplies the share by the nth power of this. So one stall of the host
// costs little, and a lasting delay takes nine tenths of the share within 100 ms.
constexpr double kShareFactor = 0.85;
constexpr std::array<double, kWorkPriorityCount> kMinShares{0.5, 0.25, 0.1, 0.05};
// Covers the time for which a waiting thread oversleeps.
constexpr double kBurstSeconds = 0.004;

}  // namespace

PacingBudget::PacingBudget(size_t core_count)
    : core_count_(static_cast<double>(core_count)),
      share_(kMaxShare),
      shared_bucket_(kBurstSeconds * core_count_) {
  for (const double share : kMinShares) {
    minimum_buckets_.emplace_back(kBurstSeconds * core_count_ * share);
  }
}

void PacingBudget::record_delay(Duration delay) {
  if (delay > kTargetDelay) {
    share_ = std::min(share_, 1.0) * std::pow(kShareFactor, ++late_interval_count_);
  } else {
    late_interval_count_ = 0;
    share_ = std::min(share_ + kShareIncrement, kMaxShare);
  }
}

bool PacingBudget::is_limited() const {
  return share_ < kMaxShare;
}

bool PacingBudget::try_spend_time(WorkPriority priority, Duration cost, bool has_precedence, TimePoint now) {
  if (!is_limited()) {
    return true;
  }
  TokenBucket& minimum_bucket = minimum_buckets_[to_underlying(priority)];
  minimum_bucket.refill(now, kMinShares[to_underlying(priority)] * core_count_);
  shared_bucket_.refill(now, get_rate_in_cores());
  const double cost_seconds = std::chrono::duration<double>(cost).count();
  if (minimum_bucket.get_token_count() >= 0) {
    minimum_bucket.spend_tokens(cost_seconds);
    return true;
  }
  if (has_precedence && shared_bucket_.get_token_count() >= 0) {
    shared_bucket_.spend_tokens(cost_seconds);
    return true;
  }
  return false;
}

}  // namespace driftless
