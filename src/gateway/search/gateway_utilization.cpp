#include "gateway/search/gateway_utilization.h"

#include <algorithm>
#include <ctime>
#include <utility>

#include "common/concurrency/thread_pool.h"

namespace driftless {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kSampleInterval = std::chrono::milliseconds(100);

Duration get_process_cpu_time() {
  return std::chrono::round<Duration>(Seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC));
}

}  // namespace

GatewayUtilization::GatewayUtilization(std::span<const std::unique_ptr<EventLoop>> loops) {
  start_sampling(*loops.front(), get_process_cpu_time, get_core_count());
  for (const std::unique_ptr<EventLoop>& loop : loops) {
    start_sampling(*loop, get_thread_cpu_time, 1);
  }
}

void GatewayUtilization::start_sampling(EventLoop& loop, Duration (*get_cpu_time)(), size_t core_count) {
  loop.post_periodically(kSampleInterval,
                         [&utilization = utilizations_.emplace_back(0), get_cpu_time, core_count,
                          last_time = TimePoint(), last_cpu_time = Duration()]() mutable {
                           const TimePoint now = Clock::now();
                           const Duration cpu_time = get_cpu_time();
                           utilization = Seconds(cpu_time - std::exchange(last_cpu_time, cpu_time)) /
                                         (core_count * (now - std::exchange(last_time, now)));
                         });
}

double GatewayUtilization::get_max_utilization() const {
  return *std::ranges::max_element(utilizations_);
}

}  // namespace driftless
