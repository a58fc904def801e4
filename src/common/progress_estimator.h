// Extrapolates the remaining time of a task from its recent progress.
#pragma once

#include <cmath>
#include <deque>

#include "common/types.h"

namespace driftless {

// Not thread-safe.
class ProgressEstimator {
 public:
  // progress is from 0 to 1. Time at zero progress does not count, and a decrease starts a new task.
  void record_progress(double progress, TimePoint now) {
    if (progress == 0 || (!samples_.empty() && progress < samples_.front().progress)) {
      samples_.clear();
    }
    if (samples_.empty() || now - samples_.back().time >= kSampleInterval) {
      samples_.push_back({now, progress});
    }
    if (samples_.size() > kMaxSampleCount) {
      samples_.pop_front();
    }
    last_ = {now, progress};
  }

  bool has_samples() const { return !samples_.empty(); }
  double get_progress() const { return last_.progress; }

  // Returns zero if there is no estimate.
  uint32_t estimate_remaining_seconds() const {
    if (samples_.empty() || last_.progress <= samples_.front().progress) {
      return 0;
    }
    const double elapsed_seconds = std::chrono::duration<double>(last_.time - samples_.front().time).count();
    return static_cast<uint32_t>(
        std::ceil(elapsed_seconds * (1 - last_.progress) / (last_.progress - samples_.front().progress)));
  }

 private:
  static constexpr Duration kSampleInterval = std::chrono::seconds(1);
  static constexpr size_t kMaxSampleCount = 30;

  struct Sample {
    TimePoint time;
    double progress = 0;
  };
  std::deque<Sample> samples_;
  Sample last_;
};

}  // namespace driftless
