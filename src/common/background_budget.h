// Limits the processor time that a node spends on repair, scrub, index maintenance and donor reads.
#pragma once

#include <condition_variable>
#include <mutex>

#include "common/types.h"

namespace driftless {

struct BackgroundBudgetOptions {
  // The ceiling: background work may use this many cores while queries do not wait.
  double max_cores = 1;
  // The floor, so that repair completes under any query load.
  double min_cores = 0.05;
  // The budget shrinks while the mean queueing delay exceeds the target, and grows otherwise. Queries share
  // passes, so they wait even on a healthy node. The target is therefore this multiple of the delay without
  // background work, within the two limits.
  double allowed_delay_ratio = 1.2;
  Duration min_target_delay = std::chrono::microseconds(200);
  Duration max_target_delay = std::chrono::milliseconds(10);
  // Off, background work always runs at max_cores. That shortens a repair, but raises query latency; use it
  // to measure the throttle, or on a node that serves no queries. See journal/repair-throttle.md.
  bool is_throttled = true;
};

// A token bucket of processor time, whose rate follows the queries' queueing delay. Thread-safe.
class BackgroundBudget {
 public:
  explicit BackgroundBudget(const BackgroundBudgetOptions& options);

  // Adjusts the rate. Call it about every 10 ms.
  void observe_queueing_delay(Duration delay, TimePoint now = Clock::now());

  // Charges finished work, and returns how long the caller has to pause before its next unit of work.
  [[nodiscard]] Duration charge(Duration work, TimePoint now = Clock::now());

  // Charges the processor time that the calling thread has used since its previous call, and pauses
  // accordingly. Call it about once per millisecond of work, holding no lock. Returns false after stop().
  // Only charged_share of that time is charged.
  bool pace(double charged_share = 1);

  // Returns the current rate.
  double get_cores() const;

  // Ends all pauses, for shutdown.
  void stop();

 private:
  const BackgroundBudgetOptions options_;
  mutable std::mutex mutex_;
  std::condition_variable stopped_condition_;
  bool is_stopped_ = false;
  double cores_;
  double mean_delay_s_ = 0;
  double baseline_delay_s_ = 0;  // The mean delay while background work was at the floor or below.
  double used_cores_ = 0;        // The mean rate of charged work.
  Duration unobserved_work_{};   // Charged since the last observation.
  TimePoint last_observation_{};
  TimePoint paid_until_{};  // When the work charged so far is paid off.
};

}  // namespace driftless
