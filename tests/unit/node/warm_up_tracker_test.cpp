#include "node/warm_up_tracker.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

using namespace std::chrono_literals;

class WarmUpTrackerTest : public testing::Test {
 protected:
  // The node stores two replicas. Times count from its start.
  bool is_warming_up_at(Duration time, int verified_count, Duration last_work_time) {
    proto::MemberReport report;
    report.set_stored_replica_count(2);
    for (int index = 0; index < verified_count; ++index) {
      report.add_replicas()->mutable_vectors()->add_spaces()->set_state(proto::REPLICA_VERIFIED);
    }
    tracker.record_report(report, kStartTime + last_work_time, kStartTime + time);
    return tracker.is_warming_up();
  }

  static constexpr TimePoint kStartTime = TimePoint() + 1h;
  static constexpr Duration kNever = -1h;
  WarmUpTracker tracker;
};

TEST_F(WarmUpTrackerTest, lasts_until_all_replicas_are_verified_and_merged) {
  EXPECT_TRUE(is_warming_up_at(60s, 0, kNever));
  EXPECT_TRUE(is_warming_up_at(70s, 1, 70s));
  EXPECT_TRUE(is_warming_up_at(90s, 1, 90s));
  EXPECT_FALSE(tracker.is_waiting_for_merges());
  EXPECT_TRUE(is_warming_up_at(120s, 2, 120s));
  EXPECT_TRUE(tracker.is_waiting_for_merges());
  EXPECT_FALSE(is_warming_up_at(122s, 2, 120s));
}

TEST_F(WarmUpTrackerTest, ends_during_endless_merges) {
  EXPECT_TRUE(is_warming_up_at(10s, 2, 10s));
  EXPECT_TRUE(is_warming_up_at(100s, 2, 100s));
  EXPECT_FALSE(is_warming_up_at(200s, 2, 200s));
}

TEST_F(WarmUpTrackerTest, ends_at_once_for_small_replicas_and_never_returns) {
  EXPECT_FALSE(is_warming_up_at(1s, 2, kNever));
  EXPECT_FALSE(is_warming_up_at(2s, 1, 2s));
}

TEST_F(WarmUpTrackerTest, ends_if_a_replica_makes_no_progress) {
  EXPECT_TRUE(is_warming_up_at(10s, 1, 10s));
  EXPECT_TRUE(is_warming_up_at(12s, 1, 10s));
  EXPECT_FALSE(is_warming_up_at(14s, 1, 10s));
}

}  // namespace
}  // namespace driftless
