// Decides how much processor time a node's background work gets beside its searches. See journal/pacing.md.
#pragma once

#include <vector>

#include "common/concurrency/token_bucket.h"
#include "common/types.h"

namespace driftless {

// In the order in which the budget serves them.
enum class WorkPriority : uint8_t {
  kRepair,  // Searches lack a replica until it ends.
  kUrgent,  // Searches are slower or less safe until it ends: layouts, text packs, the scrub and snapshots.
  kBulkWrite,   // A client waits for it.
  kDeferrable,  // The word index, compactions, model upgrades, backups and exports.
};
inline constexpr size_t kWorkPriorityCount = 4;

// A rate of processor time, which falls multiplicatively while searches wait for cores and rises additively
// otherwise (Chiu and Jain, 1989). At its maximum it limits nothing. Each priority also has a minimum rate,
// so all work ends under any load. Not thread-safe.
class PacingBudget {
 public:
  // The period of record_delay().
  static constexpr Duration kInterval = std::chrono::milliseconds(20);

  explicit PacingBudget(size_t core_count);

  // delay is the mean of the last interval's searches, or zero if there were none.
  void record_delay(Duration delay);
  bool is_limited() const;
  double get_rate_in_cores() const { return share_ * core_count_; }

  // Charges cost, and returns true, if work of this priority may run now. With has_precedence false, because
  // more urgent work is waiting, it gets only its minimum rate.
  [[nodiscard]] bool try_spend_time(WorkPriority priority, Duration cost, bool has_precedence, TimePoint now);

 private:
  double core_count_;
  double share_;                 // Of core_count_.
  int late_interval_count_ = 0;  // Consecutive ones.
  // A token is a second of processor time.
  TokenBucket shared_bucket_;
  std::vector<TokenBucket> minimum_buckets_;  // By priority.
};

}  // namespace driftless
