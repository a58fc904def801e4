// Measures how long writes wait for a node. The controller compares it with that of the node's peers, since a
// load raises it on all of them. See controller/planning/slow_members.h.
#pragma once

#include <algorithm>

#include "common/types.h"
#include "proto/control.pb.h"

namespace driftless {

// The state of a node's write path at one instant.
struct WritePathSample {
  // Of the last group of log writes with its sync, or zero if that is not recent.
  Duration log_write_duration{};
  // The running and queued tasks for each apply thread.
  double apply_tasks_per_thread = 0;
  bool is_loading = false;
};

// Averages the samples of about the last two seconds, but of a minute during a load, in which a large merge
// slows down each healthy node in turn. Has no clock. Not thread-safe.
class WritePressureMeter {
 public:
  // Call it every kReplicaTimerInterval.
  void record_sample(const WritePathSample& sample) {
    const bool is_saturated = sample.log_write_duration >= kSlowLogWrite || sample.apply_tasks_per_thread > 1;
    const double load =
        std::max(sample.apply_tasks_per_thread, 2.0 * sample.log_write_duration / kSlowLogWrite);
    const double weight = sample.is_loading ? kLoadSampleWeight : kSampleWeight;
    saturated_share_ += weight * ((is_saturated ? 1 : 0) - saturated_share_);
    mean_load_ += weight * (std::min(load, 1.0) - mean_load_);
  }

  // High if log writes take 100 ms, or tasks wait for an apply thread, for four fifths of the time. Low if
  // log writes take under 25 ms, and the apply threads are idle for half of the time.
  proto::WritePressure get_pressure() const {
    if (saturated_share_ >= kMinSaturatedShare) {
      return proto::WRITE_PRESSURE_HIGH;
    }
    return mean_load_ < kMaxLowLoad ? proto::WRITE_PRESSURE_LOW : proto::WRITE_PRESSURE_MODERATE;
  }

 private:
  static constexpr Duration kSlowLogWrite = std::chrono::milliseconds(100);
  static constexpr double kSampleWeight = 1.0 / 40;
  static constexpr double kLoadSampleWeight = 1.0 / 1200;
  static constexpr double kMinSaturatedShare = 0.8;
  static constexpr double kMaxLowLoad = 0.5;

  double saturated_share_ = 0;
  double mean_load_ = 0;
};

}  // namespace driftless
