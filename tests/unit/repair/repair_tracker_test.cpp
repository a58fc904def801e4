#include "replica/vectors/repair_tracker.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "replica/vectors/plain_scan_limiter.h"
#include "replica/vectors/return_limiter.h"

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
  RepairTracker tracker(LogPosition{10}, 5000);
  EXPECT_FALSE(tracker.claim_pending(true, kStart));
  EXPECT_EQ(RepairTracker(LogPosition{10}, 0).get_state(true), proto::REPLICA_UNVERIFIED);
  tracker.set_model_ready();
  EXPECT_EQ(tracker.get_state(true), proto::REPLICA_UNVERIFIED);
  complete_all(tracker, false, kStart);
  EXPECT_EQ(tracker.get_state(true), proto::REPLICA_VERIFIED);
}

TEST(RepairTracker, waits_for_the_edit_that_superseded_a_skipped_version) {
  RepairTracker tracker(LogPosition{10}, 0);
  tracker.set_model_ready();
  tracker.require_position(LogPosition{11});
  EXPECT_EQ(tracker.get_state(true), proto::REPLICA_UNVERIFIED);
  tracker.set_applied_position(LogPosition{11});
  EXPECT_EQ(tracker.get_state(true), proto::REPLICA_VERIFIED);
}

TEST(RepairTracker, large_repair_follows_the_reinstall_and_needs_a_grant) {
  RepairTracker tracker(LogPosition{10}, 5000);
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
  RepairTracker tracker(LogPosition{10}, 0);
  tracker.record_drift(kStart);
  ASSERT_TRUE(tracker.begin_reinstall(kRepairTime));
  tracker.record_drift(kRepairTime);
  tracker.finish_reinstall();
  EXPECT_FALSE(tracker.settle(kRepairTime));
  EXPECT_EQ(tracker.get_state(true), proto::REPLICA_DRIFTED);
}

TEST(RepairTracker, extrapolates_the_remaining_time) {
  RepairTracker tracker(LogPosition{10}, 100);
  tracker.settle(kStart);
  for (Version version = 1; version <= 25; ++version) {
    tracker.get_pending().erase(version);
  }
  tracker.settle(kStart + std::chrono::seconds(10));
  const proto::SpaceReport report = tracker.get_report(true);
  EXPECT_EQ(report.remaining_count(), 75);
  EXPECT_EQ(report.total_count(), 100);
  EXPECT_EQ(report.remaining_seconds(), 30);
}

TEST(RepairTracker, progress_of_an_upgrade_rises_through_every_stage) {
  RepairTracker tracker(LogPosition{10}, 100);
  tracker.set_model_ready();
  tracker.set_warm_up_progress(0);
  tracker.settle(kStart);
  float progress = 0;
  const auto expect_more_progress = [&] {
    tracker.settle(kStart);
    const proto::SpaceReport report = tracker.get_report(true);
    EXPECT_EQ(report.state(), proto::REPLICA_UNVERIFIED);
    EXPECT_LT(std::exchange(progress, report.progress()), report.progress());
  };
  const VersionRange range = tracker.claim_pending(true, kStart).value();
  for (Version version = 1; version <= 100; ++version) {
    tracker.mark_undigested(version);
    expect_more_progress();
  }
  tracker.get_pending().release(range);
  for (Version version = 1; version <= 100; ++version) {
    tracker.get_undigested().erase(version);
    tracker.get_pending().insert(version);
    expect_more_progress();
    complete_all(tracker, true, kStart);
    expect_more_progress();
  }
  tracker.set_warm_up_progress(0.9);
  expect_more_progress();
  EXPECT_EQ(tracker.get_state(true), proto::REPLICA_VERIFIED);
  tracker.set_warm_up_progress(1);
  EXPECT_EQ(tracker.get_report(true).state(), proto::REPLICA_VERIFIED);
}

TEST(VersionSet, replicas_claim_disjoint_chunks_and_split_those_of_a_lost_one) {
  constexpr size_t kChunkCount = 3000;
  for (const size_t live_count : {3, 2}) {
    std::vector<VersionSet> pending(live_count);
    std::vector<size_t> embedded_counts(live_count);
    std::set<Version> embedded_chunks;
    for (VersionSet& versions : pending) {
      versions.insert_range({0, kChunkCount * VersionSet::kChunkSize});
    }
    for (size_t step = 0; step < kChunkCount; ++step) {
      const std::set<Version> available_chunks = embedded_chunks;
      for (size_t member = 0; member < live_count; ++member) {
        if (const Version chunk = pending[member].claim({member, 3}).value().begin;
            !available_chunks.contains(chunk)) {
          embedded_chunks.insert(chunk);
          ++embedded_counts[member];
        }
      }
    }
    EXPECT_EQ(embedded_chunks.size(), kChunkCount);
    for (const size_t embedded_count : embedded_counts) {
      EXPECT_LT(embedded_count, kChunkCount / live_count + 100);
    }
  }
}

TEST(ChunkRanking, gives_a_replica_long_runs_of_chunks) {
  const ChunkRanking ranking{1, 3};
  size_t run_count = 0;
  for (uint64_t chunk_index = 1; chunk_index < 3000; ++chunk_index) {
    run_count += ranking.get_own_rank(chunk_index) != ranking.get_own_rank(chunk_index - 1) ? 1 : 0;
  }
  EXPECT_LT(run_count, 100);
}

TEST(ReturnLimiter, refuses_only_on_an_overloaded_node_just_after_a_large_replica_returns) {
  ReturnLimiter limiter;
  const auto get_short_delay = []() -> Duration { return std::chrono::milliseconds(1); };
  const auto get_long_delay = []() -> Duration { return std::chrono::milliseconds(30); };
  EXPECT_TRUE(limiter.admit_scan(5'000'000, get_long_delay, kStart));
  limiter.record_return(kStart);
  EXPECT_TRUE(limiter.admit_scan(5'000'000, get_short_delay, kStart));
  EXPECT_FALSE(limiter.admit_scan(5'000'000, get_long_delay, kStart));
  EXPECT_TRUE(limiter.admit_scan(10'000, get_long_delay, kStart));
  EXPECT_TRUE(limiter.admit_scan(5'000'000, get_long_delay, kStart + std::chrono::seconds(2)));
}

TEST(PlainScanLimiter, admits_a_light_load_and_almost_none_of_a_heavy_one) {
  PlainScanLimiter limiter(8);
  TimePoint now = kStart;
  const auto count_admitted = [&](int searches_per_second) {
    int admitted_count = 0;
    for (int search = 0; search < 5 * searches_per_second; ++search) {
      admitted_count +=
          limiter.admit_rows(5000, now += Duration(std::chrono::seconds(1)) / searches_per_second) ? 1 : 0;
    }
    return admitted_count;
  };
  EXPECT_EQ(count_admitted(150), 750);
  EXPECT_LT(count_admitted(2000), 20);
  count_admitted(100);
  EXPECT_EQ(count_admitted(100), 500);
}

}  // namespace
}  // namespace driftless
