// Limits the searches on a restored replica whose layouts are still being built.
#pragma once

#include <algorithm>
#include <utility>

#include "common/types.h"

namespace driftless {

// A token bucket of scanned rows that is charged for refused searches too. It therefore admits all searches
// or almost none: a fraction of a heavy load would be answered late, and would delay the layouts that all the
// others wait for. Not thread-safe.
class PlainScanLimiter {
 public:
  explicit PlainScanLimiter(size_t core_count)
      : rows_per_second_(kRowsPerCoreSecond * static_cast<double>(core_count)) {}

  [[nodiscard]] bool admit_rows(size_t row_count, TimePoint now) {
    const double elapsed_seconds =
        std::chrono::duration<double>(now - std::exchange(last_time_, now)).count();
    balance_seconds_ = std::min(balance_seconds_ + elapsed_seconds, kMaxBurstSeconds);
    balance_seconds_ =
        std::max(balance_seconds_ - static_cast<double>(row_count) / rows_per_second_, -kMaxDebtSeconds);
    return balance_seconds_ >= 0;
  }

 private:
  // About an eighth of what a core can scan.
  static constexpr double kRowsPerCoreSecond = 250e6;
  static constexpr double kMaxBurstSeconds = 0.08;
  static constexpr double kMaxDebtSeconds = 1;

  const double rows_per_second_;
  double balance_seconds_ = 0;
  TimePoint last_time_;
};

}  // namespace driftless
