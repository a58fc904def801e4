// The clock, the events and the randomness of one run.
#pragma once

#include <deque>

#include "latency_simulator/distributions.h"

namespace driftless::latency {

// Events of the same microsecond run in the order of their scheduling. A large fleet has a million pending
// events, so they are kept in a calendar queue, which sorts only those of the current bucket.
class Simulation {
 public:
  explicit Simulation(uint64_t seed) : random_(seed) {}

  Seconds get_time() const { return time_; }
  // The clock of the production code, which takes TimePoint{} to be long ago.
  TimePoint get_time_point() const { return TimePoint(1h + time_); }
  Random& get_random() { return random_; }

  void schedule_after(Seconds delay, Callback<void()> task) {
    schedule_at(get_time() + delay, std::move(task));
  }
  void schedule_at(Seconds time, Callback<void()> task);
  void run_until(Seconds time);

 private:
  struct Event {
    SimulatedTime time;
    Callback<void()> task;
  };
  static constexpr SimulatedTime kBucketDuration{256};

  std::vector<Callback<void()>>& get_due_tasks(SimulatedTime time) {
    return current_bucket_[(time % kBucketDuration).count()];
  }

  SimulatedTime time_{};
  std::array<std::vector<Callback<void()>>, kBucketDuration.count()> current_bucket_;  // By microsecond.
  std::deque<std::vector<Event>> later_buckets_;
  Random random_;
};

}  // namespace driftless::latency
