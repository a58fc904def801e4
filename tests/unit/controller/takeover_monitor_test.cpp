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

TEST(TakeoverMonitorTest, zone_has_failed_once_its_controller_is_silent_and_only_other_zones_call) {
  ClusterView view;
  for (const char* name : {"a", "b", "c"}) {
    view.members[name].set_zone(name);
  }
  TakeoverMonitor monitor;
  const TimePoint start = TimePoint() + 1min;
  monitor.record_leader_contact(start);
  monitor.record_refused_heartbeat("b", start + 100ms);
  EXPECT_FALSE(monitor.has_zone_failed(view, "a", start + 1s));
  monitor.record_refused_heartbeat("c", start + 200ms);
  EXPECT_FALSE(monitor.has_zone_failed(view, "a", start + 900ms));
  EXPECT_TRUE(monitor.has_zone_failed(view, "a", start + 1s));
  EXPECT_FALSE(monitor.has_zone_failed(view, "", start + 1s));
  monitor.record_refused_heartbeat("a", start + 1s);
  EXPECT_FALSE(monitor.has_zone_failed(view, "a", start + 1s));
}

}  // namespace
}  // namespace driftless
