// Limits the searches on a restored replica whose layouts are still being built.
#pragma once

#include <algorithm>
#include <utility>

#include "common/types.h"

namespace driftless {

// A token bucket of scanned rows that refuses for a while once it has run out. It therefore admits all
// searches or almost none: a fraction of a heavy load would be answered late, and would delay the layouts
// that all the others wait for. Not thread-safe.
class PlainScanLimiter {
 public:
  explicit PlainScanLimiter(size_t core_count)
      : rows_per_second_(kRowsPerCoreSecond * static_cast<double>(core_count)) {}

  [[nodiscard]] bool admit_rows(size_t row_count, TimePoint now) {
    const double elapsed_seconds =
        std::chrono::duration<double>(now - std::exchange(last_time_, now)).count();
    balance_seconds_ = std::min(balance_seconds_ + elapsed_seconds, kMaxBurstSeconds);
    if (now < refusal_end_time_) {
      return false;
    }
    balance_seconds_ -= static_cast<double>(row_count) / rows_per_second_;
    if (balance_seconds_ < 0) {
      refusal_end_time_ = now + kRefusalDuration;
    }
    return balance_seconds_ >= 0;
  }

 private:
  // About a sixteenth of what a core can scan.
  static constexpr double kRowsPerCoreSecond = 125e6;
  static constexpr double kMaxBurstSeconds = 0.05;
  static constexpr Duration kRefusalDuration = std::chrono::seconds(5);

  const double rows_per_second_;
  double balance_seconds_ = 0;
  TimePoint last_time_;
  TimePoint refusal_end_time_;
};

}  // namespace driftless
