// Measures how busy a gateway's processor is. Time that a host withholds does not count.
#pragma once

#include <atomic>
#include <deque>
#include <span>

#include "common/concurrency/event_loop.h"

namespace driftless {

// Thread-safe. Stop the loops before it is destroyed.
class GatewayUtilization {
 public:
  explicit GatewayUtilization(std::span<const std::unique_ptr<EventLoop>> loops);

  // Returns the highest recent utilization of a loop, of the process's quota of cores, or of the cores on
  // which it may run. The last includes other processes, unless they have a lowered priority.
  double get_max_utilization() const;

 private:
  void start_sampling(EventLoop& loop, Callback<Duration()> get_cpu_time, size_t core_count);

  std::deque<std::atomic<double>> utilizations_;
};

}  // namespace driftless
