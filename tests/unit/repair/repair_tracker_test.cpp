#include "replica/vectors/repair_tracker.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace driftless {
namespace {

constexpr TimePoint kStart = TimePoint() + std::chrono::hours(1);
constexpr TimePoint kRepairTime = kStart + RepairTracker::kRepairDelay;

void complete_all(RepairTracker& tracker, bool may_repair, TimePoint now) {
  while (const auto range = tracker.claim_pending(may_repair, now)) {
    for (const Version version : tracker.get_pending().list_claimed(*range)) {
      tracker.get_pending().complete(version);
    }
    tracker.get_pending().release(*range);
  }
}

TEST(VersionSet, equals_a_reference_set_under_random_operations) {
  std::mt19937 random(1);
  VersionSet versions;
  std::set<Version> expected;
  versions.insert_range({5, 3000});
  for (Version version = 5; version < 3000; ++version) {
    expected.insert(version);
  }
  for (int step = 0; step < 20000; ++step) {
    const Version version = random() % 5000;
    if (random() % 2 == 0) {
      versions.insert(version);
      expected.insert(version);
    } else if (random() % 200 != 0) {
      versions.erase(version);
      expected.erase(version);
    } else if (const auto range = versions.claim()) {
      for (const Version claimed : versions.list_claimed(*range)) {
        ASSERT_TRUE(versions.complete(claimed));
        ASSERT_EQ(expected.erase(claimed), 1);
      }
      versions.release(*range);
    }
    ASSERT_EQ(versions.contains(version), expected.contains(version));
    ASSERT_EQ(versions.get_size(), expected.size());
  }
}

TEST(VersionSet, version_that_changes_during_a_claim_cannot_be_completed) {
  VersionSet versions;
  versions.insert_range({1, 4});
  const auto range = versions.claim();
  EXPECT_FALSE(versions.claim());
  versions.erase(1);
  versions.insert(2);
  EXPECT_FALSE(versions.complete(1));
  EXPECT_FALSE(versions.complete(2));
  EXPECT_TRUE(versions.complete(3));
  versions.release(*range);
  EXPECT_EQ(versions.list_claimed(*versions.claim()), std::vector<Version>{2});
}

TEST(RepairTracker, is_unverified_until_the_model_and_every_vector_are_ready) {
  RepairTracker tracker(10, 5000);
  complete_all(tracker, false, kStart);
  EXPECT_EQ(tracker.get_state(true), proto::REPLICA_UNVERIFIED);
  tracker.set_model_ready();
  EXPECT_EQ(tracker.get_state(true), proto::REPLICA_VERIFIED);
}

TEST(RepairTracker, waits_for_the_edit_that_superseded_a_skipped_version) {
  RepairTracker tracker(10, 0);
  tracker.set_model_ready();
  tracker.require_position(11);
  EXPECT_EQ(tracker.get_state(true), proto::REPLICA_UNVERIFIED);
  tracker.set_applied_position(11);
  EXPECT_EQ(tracker.get_state(true), proto::REPLICA_VERIFIED);
}

TEST(RepairTracker, large_repair_follows_the_reinstall_and_needs_a_grant) {
  RepairTracker tracker(10, 5000);
  tracker.set_model_ready();
  tracker.record_drift(kStart);
  EXPECT_FALSE(tracker.begin_reinstall(kStart));
  EXPECT_FALSE(tracker.claim_pending(true, kRepairTime));
  ASSERT_TRUE(tracker.begin_reinstall(kRepairTime));
  tracker.finish_reinstall();
  EXPECT_FALSE(tracker.claim_pending(false, kRepairTime));
  EXPECT_EQ(tracker.get_state(false), proto::REPLICA_DRIFTED);
  EXPECT_EQ(tracker.get_state(true), proto::REPLICA_REPAIRING);
  EXPECT_FALSE(tracker.settle(kRepairTime));
  complete_all(tracker, true, kRepairTime);
  EXPECT_TRUE(tracker.settle(kRepairTime));
  EXPECT_EQ(tracker.get_state(false), proto::REPLICA_VERIFIED);
}

TEST(RepairTracker, drift_during_a_reinstall_starts_the_repair_over) {
  RepairTracker tracker(10, 0);
  tracker.record_drift(kStart);
  ASSERT_TRUE(tracker.begin_reinstall(kRepairTime));
  tracker.record_drift(kRepairTime);
  tracker.finish_reinstall();
  EXPECT_FALSE(tracker.settle(kRepairTime));
  EXPECT_EQ(tracker.get_state(true), proto::REPLICA_DRIFTED);
}

TEST(RepairTracker, extrapolates_the_remaining_time) {
  RepairTracker tracker(10, 100);
  tracker.settle(kStart);
  for (Version version = 1; version <= 25; ++version) {
    tracker.get_pending().erase(version);
  }
  const proto::SpaceReport report = tracker.get_report(true, kStart + std::chrono::seconds(10));
  EXPECT_EQ(report.remaining_count(), 75);
  EXPECT_EQ(report.total_count(), 100);
  EXPECT_EQ(report.remaining_seconds(), 30);
}

}  // namespace
}  // namespace driftless
