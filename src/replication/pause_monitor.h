// Detects that this process was paused for so long that an operator may have declared it lost.
#pragma once

#include <optional>

#include "common/types.h"

namespace driftless {

// Counts the pauses of one process from 1. Zero means none.
using PauseId = uint64_t;

// Has no clock. Not thread-safe.
class PauseMonitor {
 public:
  // Call it at least every few hundred milliseconds. Returns the last pause, or zero once a controller has
  // answered a later heartbeat.
  PauseId find_unconfirmed_pause(TimePoint now) {
    if (now - last_time_.value_or(now) > kMinPauseDuration) {
      ++pause_count_;
      resume_time_ = now;
    }
    last_time_ = now;
    return resume_time_ ? pause_count_ : 0;
  }

  // Call it once the replicas have the view with which a controller answered the heartbeat.
  void record_current_view(TimePoint heartbeat_time) {
    if (resume_time_ <= heartbeat_time) {
      resume_time_.reset();
    }
  }

 private:
  // The controller's default failure timeout, before which it refuses the declaration.
  static constexpr Duration kMinPauseDuration = std::chrono::milliseconds(1500);

  PauseId pause_count_ = 0;
  std::optional<TimePoint> last_time_;
  std::optional<TimePoint> resume_time_;
};

}  // namespace driftless
