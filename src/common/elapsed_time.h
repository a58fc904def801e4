// Elapsed time as a number, for metrics and messages.
#pragma once

#include "common/types.h"

namespace driftless {

inline double get_elapsed_seconds(TimePoint start_time) {
  return std::chrono::duration<double>(Clock::now() - start_time).count();
}

}  // namespace driftless
