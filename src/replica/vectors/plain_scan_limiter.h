// Limits the searches on a restored replica whose layouts are still being built.
#pragma once

#include "common/concurrency/token_bucket.h"

namespace driftless {

// A token bucket of scanned rows that refuses for a while once it has run out. It therefore admits all
// searches or almost none: a fraction of a heavy load would be answered late, and would delay the layouts
// that all the others wait for. Not thread-safe.
class PlainScanLimiter {
 public:
  explicit PlainScanLimiter(size_t core_count)
      : rows_per_second_(kRowsPerCoreSecond * static_cast<double>(core_count)),
        rows_(kMaxBurstSeconds * rows_per_second_) {}

  [[nodiscard]] bool admit_rows(size_t row_count, TimePoint now) {
    rows_.refill(now, rows_per_second_);
    if (now < refusal_end_time_) {
      return false;
    }
    rows_.spend_tokens(static_cast<double>(row_count));
    if (rows_.get_token_count() < 0) {
      refusal_end_time_ = now + kRefusalDuration;
    }
    return rows_.get_token_count() >= 0;
  }

 private:
  // About a sixteenth of what a core can scan, if it has to decode each row to build its signature.
  static constexpr double kRowsPerCoreSecond = 125e3;
  static constexpr double kMaxBurstSeconds = 0.05;
  static constexpr Duration kRefusalDuration = std::chrono::seconds(5);

  const double rows_per_second_;
  TokenBucket rows_;
  TimePoint refusal_end_time_;
};

}  // namespace driftless
