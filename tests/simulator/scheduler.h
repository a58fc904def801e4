// Simulated time and randomness. A run depends on nothing but its seed.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <random>
#include <tuple>
#include <utility>
#include <vector>

#include "common/types.h"

namespace driftless::simulator {

using SimulatedTime = std::chrono::microseconds;

// Avoids the standard distributions, whose output differs between libraries.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  // Returns a value in [0, bound).
  uint64_t draw_below(uint64_t bound) { return engine_() % bound; }
  bool draw_percent(uint64_t percent) { return draw_below(100) < percent; }
  SimulatedTime draw_duration(SimulatedTime maximum) {
    return SimulatedTime(draw_below(maximum.count() + 1));
  }

  template <typename Value>
  Value draw_element(const std::vector<Value>& values) {
    return values[draw_below(values.size())];
  }

 private:
  std::mt19937_64 engine_;
};

class Scheduler {
 public:
  explicit Scheduler(bool is_tracing) : is_tracing_(is_tracing) {}

  SimulatedTime get_time() const { return time_; }
  uint64_t get_event_count() const { return event_count_; }

  void schedule_task(SimulatedTime delay, Callback<void()> task) {
    events_.push_back({time_ + delay, event_count_++, std::move(task)});
    std::push_heap(events_.begin(), events_.end(), is_later);
  }

  // Runs the next task if it is due by end_time. Otherwise advances to end_time and returns false.
  bool run_next_task(SimulatedTime end_time) {
    if (events_.empty() || events_.front().time > end_time) {
      time_ = end_time;
      return false;
    }
    std::pop_heap(events_.begin(), events_.end(), is_later);
    Event event = std::move(events_.back());
    events_.pop_back();
    time_ = event.time;
    event.task();
    return true;
  }

  bool is_tracing() const { return is_tracing_; }

  template <typename... Arguments>
  void write_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_tracing_) {
      fmt::print(stderr, "{:10.3f} ms  {}\n", static_cast<double>(time_.count()) / 1000,
                 fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }

 private:
  struct Event {
    SimulatedTime time;
    uint64_t sequence_number = 0;
    Callback<void()> task;
  };

  static bool is_later(const Event& left, const Event& right) {
    return std::tie(left.time, left.sequence_number) > std::tie(right.time, right.sequence_number);
  }

  bool is_tracing_;
  SimulatedTime time_{0};
  uint64_t event_count_ = 0;
  std::vector<Event> events_;
};

}  // namespace driftless::simulator
