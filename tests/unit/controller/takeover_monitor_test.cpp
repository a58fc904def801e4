#include "controller/takeover_monitor.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

using namespace std::chrono_literals;

TEST(TakeoverMonitorTest, needs_uninterrupted_calls_from_majority_of_nodes) {
  TakeoverMonitor monitor;
  TimePoint now;
  const auto record_calls = [&](std::initializer_list<const char*> nodes, int second_count) {
    for (int second = 0; second < second_count; ++second) {
      now += 1s;
      for (const char* node : nodes) {
        monitor.record_refused_heartbeat(node, now);
      }
    }
    return monitor.should_take_over(3, now);
  };
  EXPECT_FALSE(record_calls({"a"}, 10));
  EXPECT_FALSE(record_calls({"a", "b"}, 3));
  EXPECT_TRUE(record_calls({"a", "b"}, 1));
  EXPECT_FALSE(record_calls({}, 3));
  EXPECT_FALSE(record_calls({"a", "b"}, 1));
  EXPECT_TRUE(record_calls({"a", "b"}, 3));
  monitor.clear_refusals();
  EXPECT_FALSE(record_calls({"a", "b"}, 1));
}

}  // namespace
}  // namespace driftless
