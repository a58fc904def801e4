#include "common/background_budget.h"

#include <algorithm>
#include <cmath>
#include <ctime>

namespace driftless {
namespace {

using Seconds = std::chrono::duration<double>;

// The rate halves in this time while queries wait, and otherwise rises from zero to the ceiling in the next.
constexpr Seconds kHalvingTime{0.03};
constexpr Seconds kRampTime{2.0};
// A stalled observer must not turn one sample into a large step.
constexpr Seconds kMaxObservationGap{0.05};
// Bounds the charge for a thread that did other work since its previous call of pace().
constexpr Duration kMaxCharge = std::chrono::milliseconds(50);

Duration get_thread_processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

BackgroundBudget::BackgroundBudget(const BackgroundBudgetOptions& options)
    : options_(options), cores_(options.max_cores) {}

void BackgroundBudget::observe_queueing_delay(Duration delay, TimePoint now) {
  const std::lock_guard lock(mutex_);
  const Seconds elapsed = std::min<Seconds>(now - last_observation_, kMaxObservationGap);
  last_observation_ = now;
  if (!options_.is_throttled) {
    return;
  }
  if (delay > options_.target_queueing_delay) {
    cores_ *= std::exp2(-elapsed / kHalvingTime);
  } else {
    cores_ += options_.max_cores * (elapsed / kRampTime);
  }
  cores_ = std::clamp(cores_, options_.min_cores, options_.max_cores);
}

Duration BackgroundBudget::charge(Duration work, TimePoint now) {
  const std::lock_guard lock(mutex_);
  // The time during which the work ran counts toward its cost. Earlier idle time earns no credit.
  paid_until_ = std::max(paid_until_, now - work) + std::chrono::duration_cast<Duration>(work / cores_);
  return std::max(paid_until_ - now, Duration::zero());
}

bool BackgroundBudget::pace() {
  thread_local Duration charged_time = get_thread_processor_time();
  const Duration used_time = get_thread_processor_time();
  const Duration pause = charge(std::min(used_time - charged_time, kMaxCharge));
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
