#include "simulator/requests/simulated_clock.h"

#include <atomic>

namespace driftless::simulator {
namespace {

std::atomic<Duration::rep> clock_tick_count = 0;

}  // namespace

void advance_clock(Duration duration) {
  clock_tick_count += duration.count();
}

}  // namespace driftless::simulator

// Takes precedence over the definition in the shared libstdc++.
std::chrono::steady_clock::time_point std::chrono::steady_clock::now() noexcept {
  return time_point(duration(driftless::simulator::clock_tick_count));
}
