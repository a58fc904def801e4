#include "common/concurrency/search_precedence.h"

#include <gtest/gtest.h>

#include <functional>
#include <future>

namespace driftless {
namespace {

using namespace std::chrono_literals;

// Each test has a thread of its own, because the deadline is thread-local.
void run_beside_scan_threads(bool is_saturated, const std::function<void()>& test) {
  set_scan_threads_saturated(is_saturated);
  std::async(std::launch::async, test).get();
  set_scan_threads_saturated(false);
}

TEST(SearchPrecedence, does_not_yield_while_a_scan_thread_is_idle) {
  run_beside_scan_threads(false, [] {
    set_yield_deadline(TimePoint::max());
    EXPECT_FALSE(yield_to_searches());
  });
}

TEST(SearchPrecedence, does_not_yield_without_a_deadline_or_after_it) {
  run_beside_scan_threads(true, [] {
    EXPECT_FALSE(yield_to_searches());
    const TimePoint deadline = Clock::now() + 1h;
    set_yield_deadline(deadline);
    EXPECT_FALSE(yield_to_searches(deadline));
  });
}

TEST(SearchPrecedence, runs_between_two_timeouts_although_the_searches_never_pause) {
  run_beside_scan_threads(true, [] {
    set_yield_deadline(TimePoint::max());
    const TimePoint start_time = Clock::now();
    EXPECT_TRUE(yield_to_searches(start_time));
    EXPECT_GE(Clock::now(), start_time + 10ms);
    EXPECT_FALSE(yield_to_searches(start_time + 10ms));
    EXPECT_TRUE(yield_to_searches(Clock::now() + 1ms));
  });
}

}  // namespace
}  // namespace driftless
