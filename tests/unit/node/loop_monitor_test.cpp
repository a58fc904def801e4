#include "node/loop_monitor.h"

#include <gtest/gtest.h>

#include <future>

namespace driftless {
namespace {

using namespace std::chrono_literals;

class LoopMonitorTest : public testing::Test {
 protected:
  ~LoopMonitorTest() override { loop.stop(); }

  void wait_for_posted_tasks() {
    std::promise<void> completion;
    loop.post([&] { completion.set_value(); });
    completion.get_future().wait();
  }

  // The loop runs no task until the result is set or destroyed.
  std::promise<void> block_loop() {
    std::promise<void> release;
    loop.post([future = release.get_future()] { future.wait(); });
    return release;
  }

  const TimePoint start_time{1h};
  EventLoop loop{"monitored"};
  LoopMonitor monitor{loop};
};

TEST_F(LoopMonitorTest, reports_no_overload_while_each_probe_runs) {
  for (const Duration age : {0s, 1s, 2s}) {
    EXPECT_FALSE(monitor.detect_overload(start_time + age));
    wait_for_posted_tasks();
  }
}

TEST_F(LoopMonitorTest, reports_a_late_probe_for_five_seconds) {
  std::promise<void> release = block_loop();
  EXPECT_FALSE(monitor.detect_overload(start_time));
  EXPECT_TRUE(monitor.detect_overload(start_time + 200ms));
  release.set_value();
  wait_for_posted_tasks();
  EXPECT_TRUE(monitor.detect_overload(start_time + 5s));
  wait_for_posted_tasks();
  EXPECT_FALSE(monitor.detect_overload(start_time + 6s));
}

TEST_F(LoopMonitorTest, does_not_report_a_hung_loop) {
  const std::promise<void> release = block_loop();
  EXPECT_FALSE(monitor.detect_overload(start_time));
  EXPECT_TRUE(monitor.detect_overload(start_time + 19s));
  EXPECT_FALSE(monitor.detect_overload(start_time + 25s));
}

}  // namespace
}  // namespace driftless
