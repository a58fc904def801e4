// Simulated time in seconds, and continuous distributions whose output depends only on the seed.
#pragma once

#include <cmath>
#include <numbers>

#include "simulator/scheduler.h"

namespace driftless::latency {

using simulator::Random;
using simulator::Scheduler;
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

// The clock and the randomness of one run.
class Simulation {
 public:
  explicit Simulation(uint64_t seed) : random_(seed) {}

  Seconds get_time() const { return scheduler_.get_time(); }
  // The clock of the production code, which takes TimePoint{} to be long ago.
  TimePoint get_time_point() const { return TimePoint(1h + scheduler_.get_time()); }
  Random& get_random() { return random_; }

  void schedule_after(Seconds delay, Callback<void()> task) {
    schedule_at(get_time() + delay, std::move(task));
  }
  void schedule_at(Seconds time, Callback<void()> task) {
    const SimulatedTime delay = std::chrono::round<SimulatedTime>(time) - scheduler_.get_time();
    scheduler_.schedule_task(std::max(delay, SimulatedTime::zero()), std::move(task));
  }
  void run_until(Seconds time) {
    while (scheduler_.run_next_task(std::chrono::round<SimulatedTime>(time))) {
    }
  }

 private:
  Scheduler scheduler_{false};
  Random random_;
};

}  // namespace driftless::latency
