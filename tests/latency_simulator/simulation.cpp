#include "latency_simulator/simulation.h"

namespace driftless::latency {

void Simulation::schedule_at(Seconds time, Callback<void()> task) {
  const SimulatedTime due_time = std::max(time_, std::chrono::round<SimulatedTime>(time));
  const size_t bucket_distance = due_time / kBucketDuration - time_ / kBucketDuration;
  if (bucket_distance == 0) {
    get_due_tasks(due_time).push_back(std::move(task));
  } else {
    later_buckets_.resize(std::max(later_buckets_.size(), bucket_distance));
    later_buckets_[bucket_distance - 1].push_back({due_time, std::move(task)});
  }
}

void Simulation::run_until(Seconds time) {
  std::vector<Callback<void()>> running_tasks;
  for (const auto end_time = std::chrono::round<SimulatedTime>(time); time_ < end_time;) {
    for (; !get_due_tasks(time_).empty(); running_tasks.clear()) {
      running_tasks.swap(get_due_tasks(time_));
      for (Callback<void()>& task : running_tasks) {
        task();
      }
    }
    if (++time_ % kBucketDuration == SimulatedTime::zero() && !later_buckets_.empty()) {
      for (Event& event : later_buckets_.front()) {
        get_due_tasks(event.time).push_back(std::move(event.task));
      }
      later_buckets_.pop_front();
    }
  }
}

}  // namespace driftless::latency
