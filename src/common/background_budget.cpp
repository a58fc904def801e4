#include "common/background_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/thread_pool.h"

namespace driftless {
namespace {

using Seconds = std::chrono::duration<double>;

// While queries wait, the rate halves in kHalvingTime. Otherwise it rises from zero to the ceiling in
// kRampTime, or in kIdleRampTime if queries hardly wait at all.
constexpr Seconds kHalvingTime{0.25};
constexpr Seconds kRampTime{10.0};
constexpr Seconds kIdleRampTime{1.0};
// The time constants of the moving averages.
constexpr Seconds kMeanTime{0.15};
constexpr Seconds kBaselineTime{2.0};
// A stalled observer must not turn one sample into a large step.
constexpr Seconds kMaxObservationGap{0.05};
// Bounds one charge, and so the pause that it causes. A larger amount is not one unit of work: the thread has
// done other work since its previous call of pace(), or the measurement spans a stall.
constexpr Duration kMaxCharge = std::chrono::milliseconds(50);

void update_average(double& average, double sample, Seconds elapsed, Seconds time_constant) {
  average += (sample - average) * -std::expm1(-elapsed / time_constant);
}

}  // namespace

BackgroundBudget::BackgroundBudget(const BackgroundBudgetOptions& options)
    : options_(options), cores_(options.max_cores) {}

void BackgroundBudget::observe_queueing_delay(Duration delay, TimePoint now) {
  const std::lock_guard lock(mutex_);
  const Seconds elapsed = std::min<Seconds>(now - last_observation_, kMaxObservationGap);
  last_observation_ = now;
  if (!options_.is_throttled || elapsed <= Seconds::zero()) {
    return;
  }
  update_average(mean_delay_s_, Seconds(delay).count(), elapsed, kMeanTime);
  update_average(used_cores_, std::exchange(unobserved_work_, {}) / elapsed, elapsed, kMeanTime);
  if (used_cores_ <= 1.5 * options_.min_cores) {
    update_average(baseline_delay_s_, mean_delay_s_, elapsed, kBaselineTime);
  }
  const Seconds mean_delay(mean_delay_s_);
  const Seconds target_delay = std::clamp<Seconds>(Seconds(options_.allowed_delay_ratio * baseline_delay_s_),
                                                   options_.min_target_delay, options_.max_target_delay);
  if (mean_delay > target_delay) {
    // A delay of twice the target halves the rate twice as fast.
    cores_ *= std::exp2(-elapsed / kHalvingTime * (mean_delay / target_delay));
  } else if (mean_delay < options_.min_target_delay / 2) {
    cores_ += options_.max_cores * (elapsed / kIdleRampTime);
  } else {
    // A rate that has not been used has not been shown to be harmless, so new work starts near the floor.
    cores_ =
        std::min(cores_ + options_.max_cores * (elapsed / kRampTime), 2 * used_cores_ + options_.min_cores);
  }
  cores_ = std::clamp(cores_, options_.min_cores, options_.max_cores);
}

Duration BackgroundBudget::charge(Duration work, TimePoint now) {
  work = std::min(work, kMaxCharge);
  const std::lock_guard lock(mutex_);
  unobserved_work_ += work;
  // The time during which the work ran counts toward its cost. Earlier idle time earns no credit.
  paid_until_ = std::max(paid_until_, now - work) + std::chrono::duration_cast<Duration>(work / cores_);
  return std::max(paid_until_ - now, Duration::zero());
}

bool BackgroundBudget::pace(double charged_share) {
  thread_local Duration charged_time = get_thread_cpu_time();
  const Duration used_time = get_thread_cpu_time();
  const Duration pause = charge(
      std::chrono::duration_cast<Duration>(charged_share * std::min(used_time - charged_time, kMaxCharge)));
  charged_time = used_time;
  std::unique_lock lock(mutex_);
  if (pause > Duration::zero()) {
    stopped_condition_.wait_for(lock, pause, [this] { return is_stopped_; });
  }
  return !is_stopped_;
}

double BackgroundBudget::get_cores() const {
  const std::lock_guard lock(mutex_);
  return cores_;
}

void BackgroundBudget::stop() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  stopped_condition_.notify_all();
}

}  // namespace driftless
