#include "common/concurrency/search_precedence.h"

#include <algorithm>
#include <atomic>
#include <thread>

namespace driftless {
namespace {

constexpr Duration kMaxYieldDuration = std::chrono::milliseconds(10);
constexpr Duration kMinRunDuration = std::chrono::milliseconds(1);
// With a notification, a scan thread would have to take a lock that a preempted thread may hold.
constexpr Duration kYieldPollInterval = std::chrono::microseconds(300);

std::atomic<bool> has_saturated_scan_threads = false;
std::atomic<TimePoint> last_search_time = TimePoint::min();
thread_local TimePoint yield_deadline;
thread_local TimePoint next_yield_time;

}  // namespace

void set_scan_threads_saturated(bool is_saturated) {
  has_saturated_scan_threads.store(is_saturated, std::memory_order_relaxed);
}

bool are_scan_threads_saturated() {
  return has_saturated_scan_threads.load(std::memory_order_relaxed);
}

void record_answered_search(TimePoint now) {
  last_search_time.store(now, std::memory_order_relaxed);
}

bool is_serving_searches(TimePoint now) {
  return last_search_time.load(std::memory_order_relaxed) > now - std::chrono::seconds(1);
}

void set_yield_deadline(TimePoint deadline) {
  yield_deadline = deadline;
}

bool yield_to_searches(TimePoint now) {
  if (now < next_yield_time || now >= yield_deadline || !are_scan_threads_saturated()) {
    return false;
  }
  const TimePoint end_time = std::min(now + kMaxYieldDuration, yield_deadline);
  do {
    std::this_thread::sleep_for(kYieldPollInterval);
    now = Clock::now();
  } while (now < end_time && are_scan_threads_saturated());
  if (now >= end_time) {
    next_yield_time = now + kMinRunDuration;
  }
  return true;
}

}  // namespace driftless
