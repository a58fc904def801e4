// Simulated time in seconds, and continuous distributions whose output depends only on the seed.
#pragma once

#include <cmath>
#include <numbers>

#include "simulator/scheduler.h"

namespace driftless::latency {

using simulator::Random;
using simulator::SimulatedTime;
using Seconds = std::chrono::duration<double>;
using namespace std::chrono_literals;

// Returns a value in (0, 1).
inline double draw_uniform(Random& random) {
  constexpr uint64_t kValueCount = uint64_t{1} << 52;
  return (static_cast<double>(random.draw_below(kValueCount)) + 0.5) / kValueCount;
}

// These two have a mean of 1.
inline double draw_exponential(Random& random) {
  return -std::log(draw_uniform(random));
}

inline double draw_lognormal(Random& random, double sigma) {
  const double radius = std::sqrt(2 * draw_exponential(random));
  return std::exp(sigma * radius * std::cos(2 * std::numbers::pi * draw_uniform(random)) - sigma * sigma / 2);
}

}  // namespace driftless::latency
