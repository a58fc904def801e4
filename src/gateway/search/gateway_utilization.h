// Measures how busy a gateway's processor keeps it. Time that a host withholds does not count.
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

  // Returns the recent utilization of the busiest loop or, if that is higher, of all the process's cores.
  double get_max_utilization() const;

 private:
  void start_sampling(EventLoop& loop, Duration (*get_cpu_time)(), size_t core_count);

  std::deque<std::atomic<double>> utilizations_;
};

}  // namespace driftless
