// A progress line on standard error.
#pragma once

#include <string_view>

#include "common/types.h"

namespace driftless {

// Redraws in place on a terminal, and otherwise prints a line every ten seconds.
class ProgressBar {
 public:
  // unit names what is counted, in the plural. It must outlive the bar.
  explicit ProgressBar(std::string_view unit);

  // fraction lies in [0, 1], and is 0 if the total is unknown.
  void update(uint64_t count, double fraction);
  // Removes the line, so that other output can follow.
  void clear() const;

  double get_elapsed_seconds() const;

 private:
  const std::string_view unit_;
  const bool is_terminal_;
  const TimePoint start_time_ = Clock::now();
  TimePoint last_draw_time_ = start_time_;
};

}  // namespace driftless
