#include "index/scan/idle_threads.h"

#include <gtest/gtest.h>

#include <thread>

namespace driftless {
namespace {

TEST(IdleThreads, make_writes_yield_from_the_wakeup_of_the_last_one_until_the_engine_ends) {
  const auto does_yield = [] {
    set_yield_deadline(TimePoint::max());
    const bool has_yielded = yield_to_searches(Clock::now() + std::chrono::milliseconds(1));
    set_yield_deadline({});
    return has_yielded;
  };
  {
    Mutex mutex;
    IdleThreads threads(1);
    const std::jthread thread([&] {
      MutexLock lock(mutex);
      threads.wait_for_wakeup(0, lock);
    });
    IdleThreads::Wakeups wakeups;
    while (wakeups.empty()) {
      EXPECT_FALSE(does_yield());
      const MutexLock lock(mutex);
      wakeups = threads.take_threads(1);
    }
    IdleThreads::wake_threads(wakeups);
    EXPECT_TRUE(does_yield());
  }
  EXPECT_FALSE(does_yield());
}

}  // namespace
}  // namespace driftless
