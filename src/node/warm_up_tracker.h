// Decides when a node that has started searches at full speed. See journal/node-phases.md.
#pragma once

#include <algorithm>

#include "common/types.h"
#include "proto/control.pb.h"

namespace driftless {

// A node's replicas share their layouts, so a search of its first verified replica would save the other nodes
// nothing, and would slow the loading of the rest. Has no clock. Not thread-safe.
class WarmUpTracker {
 public:
  // last_work_time is that of the last step of a large restore or merge. The warm-up ends for good once those
  // steps have stopped and every stored replica is verified, or kMaxStall after the last progress.
  void record_report(const proto::MemberReport& report, TimePoint last_work_time, TimePoint now) {
    if (!is_warming_up_ || report.is_opening_database()) {
      return;
    }
    const size_t verified_count = std::ranges::count_if(report.replicas(), has_verified_space);
    if (verified_count == 0 || verified_count > verified_count_) {
      progress_time_ = now;
    }
    verified_count_ = std::max(verified_count_, verified_count);
    has_all_replicas_ = verified_count >= report.stored_replica_count();
    is_warming_up_ = has_all_replicas_
                         ? now < std::min(last_work_time + kMaxStepGap, progress_time_ + kMaxMergeDuration)
                         : now < std::max(progress_time_, last_work_time) + kMaxStall;
  }

  bool is_warming_up() const { return is_warming_up_; }
  // Then the merges that the index defers until the first search have to start without one.
  bool is_waiting_for_merges() const { return is_warming_up_ && has_all_replicas_; }

 private:
  static constexpr Duration kMaxStepGap = std::chrono::seconds(1);
  // The merges of a bulk load would never stop.
  static constexpr Duration kMaxMergeDuration = std::chrono::minutes(2);
  // A replica that waits for a peer or an operator must not keep the others from searches.
  static constexpr Duration kMaxStall = std::chrono::seconds(3);

  static bool has_verified_space(const proto::ReplicaStatus& status) {
    return std::ranges::count(status.vectors().spaces(), proto::REPLICA_VERIFIED,
                              &proto::SpaceReport::state) > 0;
  }

  bool is_warming_up_ = true;
  bool has_all_replicas_ = false;
  size_t verified_count_ = 0;
  TimePoint progress_time_;
};

}  // namespace driftless
