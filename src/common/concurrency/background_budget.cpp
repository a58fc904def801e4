#include "common/concurrency/background_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/concurrency/thread_pool.h"

namespace driftless {
namespace {

using Seconds = std::chrono::duration<double>;

// The rate changes in proportion to the latency's distance from its target. At zero latency it gains all
// cores in kRiseTime, and at twice the target it loses them in kFallTime.
constexpr Seconds kRiseTime{2.0};
constexpr Seconds kFallTime{1.0};
// A rate that has not been used has not been shown to be harmless, so it exceeds the use by at most this
// share.
constexpr double kMaxUnusedShare = 0.125;
// The share of a busy node that its scans use. The part of the shards that it does not scan is always free.
constexpr double kScanShare = 0.75;
// Up to this share, background work and scans do not compete, so a high latency has another cause.
constexpr double kLightLoadShare = 2.0 / 3;
// The time constant of the moving average of the use.
constexpr Seconds kUsageTime{0.1};
// A stalled observer must not turn one sample into a large step.
constexpr Seconds kMaxObservationGap{0.1};
// Bounds one charge, and so the pause that it causes. A larger amount is not one unit of work: the thread has
// done other work since its previous charge, or the measurement spans a stall.
constexpr Duration kMaxCharge = std::chrono::milliseconds(50);
// Work that cannot pause, such as flushes during a bulk load, must not stop all other work afterwards.
constexpr Duration kMaxDebt = std::chrono::milliseconds(400);

}  // namespace

BackgroundBudget::BackgroundBudget(const BackgroundBudgetOptions& options)
    : core_count_(static_cast<double>(options.core_count)), is_throttled_(options.is_throttled) {}

void BackgroundBudget::observe_load(const LoadObservation& load, TimePoint now) {
  const MutexLock lock(mutex_);
  const Seconds elapsed = std::min<Seconds>(now - std::exchange(last_observation_, now), kMaxObservationGap);
  if (!is_throttled_ || elapsed <= Seconds::zero()) {
    return;
  }
  used_cores_ =
      std::lerp(std::exchange(unobserved_work_, {}) / elapsed, used_cores_, std::exp(-elapsed / kUsageTime));
  scan_cores_ = std::lerp(load.scan_time / elapsed, scan_cores_, std::exp(-elapsed / kUsageTime));
  min_cores_ = std::max({kMinShare * core_count_, kScanShare * load.unscanned_share * core_count_,
                         kLightLoadShare * core_count_ - scan_cores_});
  if (!load.latency_ratio) {
    cores_ = core_count_;
    return;
  }
  const double slack = 1 - *load.latency_ratio;
  cores_ += core_count_ * slack * (elapsed / (slack > 0 ? kRiseTime : kFallTime));
  cores_ = std::clamp(std::min(cores_, used_cores_ + kMaxUnusedShare * core_count_), min_cores_, core_count_);
}

Duration BackgroundBudget::charge(Duration work, TimePoint now) {
  work = std::min(work, kMaxCharge);
  const MutexLock lock(mutex_);
  unobserved_work_ += work;
  // The time during which the work ran counts toward its cost. Earlier idle time earns no credit.
  paid_until_ = std::max(paid_until_, now - work) + std::chrono::duration_cast<Duration>(work / cores_);
  paid_until_ = std::min(paid_until_, now + kMaxDebt);
  return std::max(paid_until_ - now, Duration::zero());
}

Duration BackgroundBudget::charge_thread_time() {
  thread_local Duration charged_time = get_thread_cpu_time();
  const Duration previous_time = std::exchange(charged_time, get_thread_cpu_time());
  return charge(charged_time - previous_time);
}

bool BackgroundBudget::pace() {
  const TimePoint end_time = Clock::now() + charge_thread_time();
  MutexLock lock(mutex_);
  while (!is_stopped_ && Clock::now() < end_time) {
    stopped_condition_.wait_until(lock, end_time);
  }
  return !is_stopped_;
}

double BackgroundBudget::get_cores() const {
  const MutexLock lock(mutex_);
  return cores_;
}

bool BackgroundBudget::is_in_use() const {
  const MutexLock lock(mutex_);
  return used_cores_ > kMinShare * core_count_ / 2;
}

size_t BackgroundBudget::get_scan_thread_limit() const {
  const MutexLock lock(mutex_);
  // The lower bound serves the first searches after an idle period, while the budget is still falling.
  return std::lround(std::max({core_count_ - used_cores_, (core_count_ - min_cores_) / 2, 1.0}));
}

void BackgroundBudget::stop() {
  const MutexLock lock(mutex_);
  is_stopped_ = true;
  stopped_condition_.notify_all();
}

}  // namespace driftless
