// Detects that this process is suspended so often that every write would wait for it, although no single
// suspension reaches a failure timeout. See journal/slow-replica.md.
#pragma once

#include <algorithm>
#include <optional>

#include "common/types.h"

namespace driftless {

// A leaky bucket that suspended time fills, and running time drains. Has no clock. Not thread-safe.
class SuspensionDetector {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(50);

  // Call it every kTickInterval, on a thread that has no other work, so that load is not a suspension.
  void record_tick(TimePoint now) {
    const Duration gap = now - last_tick_time_.value_or(now);
    last_tick_time_ = now;
    if (gap >= kMinSuspensionGap) {
      level_ = std::min(level_ + std::min(gap - kTickInterval, kMaxCountedSuspension), kMaxLevel);
    } else {
      level_ = std::max(level_ - gap / kDrainDivisor, Duration::zero());
    }
    is_slow_ = level_ >= kSlowLevel || (is_slow_ && level_ > Duration::zero());
  }

  bool is_slow() const { return is_slow_; }

 private:
  // Shorter suspensions delay a write by less than an eviction would cost the searches. It exceeds the period
  // of a processor quota, which a load reaches on every node.
  static constexpr Duration kMinSuspensionGap = std::chrono::milliseconds(125);
  // The failure timeout covers a single long suspension, which therefore never reaches kSlowLevel.
  static constexpr Duration kMaxCountedSuspension = std::chrono::seconds(1);
  static constexpr Duration kSlowLevel = std::chrono::milliseconds(2500);
  // A process stays slow for 5 to 10 s of running time.
  static constexpr Duration kMaxLevel = std::chrono::seconds(5);
  // The level rises if the process is suspended for more than a third of the time.
  static constexpr int kDrainDivisor = 2;

  std::optional<TimePoint> last_tick_time_;
  Duration level_{};
  bool is_slow_ = false;
};

}  // namespace driftless
