// Divides a node's cores between scans and background work: repair, scrub, layouts, compaction, and reads for
// other nodes.
//
// Searches share their passes over memory, so scan threads are busy at any load, and spare capacity shows
// only as latency below the target. The budget takes cores from the scans until the latency reaches it.
#pragma once

#include <condition_variable>
#include <optional>

#include "common/concurrency/mutex.h"
#include "common/types.h"

namespace driftless {

struct BackgroundBudgetOptions {
  size_t core_count = 1;
  // Off, background work competes with scans for every core. That shortens a repair, but raises search
  // latency; use it to measure the throttle, or on a node that serves no searches. See
  // journal/repair-throttle.md.
  bool is_throttled = true;
};

struct LoadObservation {
  // The highest ratio of scan latency to its target among this node and its peers. Unset without searches.
  std::optional<double> latency_ratio;
  // The share of this node's passages that it does not scan now, or only slowly until they have layouts.
  double unscanned_share = 0;
  // For how long the scan threads together have worked since the previous observation.
  Duration scan_time{};
};

// A token bucket of processor time. Thread-safe.
class BackgroundBudget {
 public:
  // The budget never falls below this share of the cores, so that all work completes under any load.
  static constexpr double kMinShare = 0.05;

  explicit BackgroundBudget(const BackgroundBudgetOptions& options);

  // Adjusts the rate. Call it about every 20 ms.
  void observe_load(const LoadObservation& load, TimePoint now = Clock::now());

  // Charges finished work, and returns how long the caller has to pause before its next unit of work.
  Duration charge(Duration work, TimePoint now = Clock::now());
  // Charges the processor time that the calling thread has used since its previous charge.
  Duration charge_thread_time();
  // The same, and pauses. Call it every few milliseconds of work, holding no lock. Returns false after
  // stop().
  bool pace();

  // Returns the current rate.
  double get_cores() const;
  // Whether recent work has come near the least rate.
  bool is_in_use() const;
  // Returns how many scan threads fit beside the recent background work. More would be preempted in the
  // middle of a task that many searches wait for.
  size_t get_scan_thread_limit() const;

  // Ends all pauses, for shutdown.
  void stop();

 private:
  const double core_count_;
  const bool is_throttled_;
  mutable Mutex mutex_;
  std::condition_variable stopped_condition_;
  bool is_stopped_ GUARDED_BY(mutex_) = false;
  double cores_ GUARDED_BY(mutex_) = core_count_;
  double min_cores_ GUARDED_BY(mutex_) = 0;
  double scan_cores_ GUARDED_BY(mutex_) = 0;
  double used_cores_ GUARDED_BY(mutex_) = 0;       // The mean rate of charged work.
  Duration unobserved_work_ GUARDED_BY(mutex_){};  // Charged since the last observation.
  TimePoint last_observation_ GUARDED_BY(mutex_){};
  TimePoint paid_until_ GUARDED_BY(mutex_){};  // When the work charged so far is paid off.
};

}  // namespace driftless
