// Waits for a condition, with a timeout.
#pragma once

#include <functional>
#include <thread>

#include "common/types.h"

namespace driftless {

// Returns false if the condition is still false after the timeout.
[[nodiscard]] inline bool wait_until(const std::function<bool()>& condition,
                                     Duration timeout = std::chrono::seconds(60)) {
  const TimePoint deadline = Clock::now() + timeout;
  while (!condition()) {
    if (Clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

}  // namespace driftless
