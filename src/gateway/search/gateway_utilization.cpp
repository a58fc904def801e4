#include "gateway/search/gateway_utilization.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <sstream>
#include <utility>

#include "common/concurrency/thread_pool.h"
#include "common/result.h"

namespace driftless {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kSampleInterval = std::chrono::milliseconds(100);

Duration get_process_cpu_time() {
  return std::chrono::round<Duration>(Seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC));
}

// Returns the time for which these cores have run interrupts, or threads with a nice value of at most 0.
Duration read_core_time(const cpu_set_t& cores) {
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // The sum of all cores.
  uint64_t tick_count = 0;
  while (std::getline(file, line) && line.starts_with("cpu")) {
    std::istringstream fields(line.substr(std::string_view("cpu").size()));
    uint64_t core = 0;
    uint64_t user = 0;
    uint64_t system = 0;
    uint64_t interrupt = 0;
    uint64_t soft_interrupt = 0;
    uint64_t ignored = 0;
    fields >> core >> user >> ignored >> system >> ignored >> ignored >> interrupt >> soft_interrupt;
    tick_count += CPU_ISSET(core, &cores) ? user + system + interrupt + soft_interrupt : 0;
  }
  return Duration(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK) * static_cast<int64_t>(tick_count);
}

}  // namespace

GatewayUtilization::GatewayUtilization(std::span<const std::unique_ptr<EventLoop>> loops) {
  cpu_set_t cores;
  DRIFTLESS_CHECK(sched_getaffinity(0, sizeof(cores), &cores) == 0);
  start_sampling(*loops.back(), std::bind_front(read_core_time, cores), CPU_COUNT(&cores));
  start_sampling(*loops.back(), get_process_cpu_time, get_core_count());
  for (const std::unique_ptr<EventLoop>& loop : loops) {
    start_sampling(*loop, get_thread_cpu_time, 1);
  }
}

void GatewayUtilization::start_sampling(EventLoop& loop, Callback<Duration()> get_cpu_time,
                                        size_t core_count) {
  loop.post_periodically(
      kSampleInterval, [&utilization = utilizations_.emplace_back(0), get_cpu_time = std::move(get_cpu_time),
                        core_count, last_time = TimePoint(), last_cpu_time = Duration()]() mutable {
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
