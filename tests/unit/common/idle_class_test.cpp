#include "common/concurrency/idle_class.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>

#include <thread>

#include "common/concurrency/thread_pool.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

// Returns false if the calling thread has another policy after 3 s.
bool wait_for_policy(int policy, Duration sleep_duration) {
  for (const TimePoint deadline = Clock::now() + 3s; Clock::now() < deadline;) {
    if (sched_getscheduler(0) == policy) {
      return true;
    }
    std::this_thread::sleep_for(sleep_duration);
  }
  return false;
}

TEST(IdleClass, a_thread_without_progress_leaves_the_class_and_keeps_its_nice_value) {
  std::jthread([] {
    const int initial_nice_value = getpriority(PRIO_PROCESS, 0);
    set_idle_priority();
    if (!wait_for_policy(SCHED_IDLE, 0ms) || initial_nice_value > 9) {
      GTEST_SKIP() << "the process may not leave SCHED_IDLE, or has no idle core";
    }
    EXPECT_TRUE(wait_for_policy(SCHED_OTHER, 10ms));
    EXPECT_EQ(getpriority(PRIO_PROCESS, 0), initial_nice_value + 10);
    EXPECT_TRUE(has_background_priority());
  }).join();
}

}  // namespace
}  // namespace driftless
