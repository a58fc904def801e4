#include "simulator/random_run.h"

#include <gtest/gtest.h>

namespace driftless::simulator {
namespace {

TEST(RandomRun, keeps_all_properties_on_fixed_seeds) {
  Statistics total;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    const RunResult result = run_seed(seed);
    ASSERT_EQ(result.violation, "") << "replay with: simulate -v --seed " << seed;
    total += result.statistics;
  }
  EXPECT_GT(total.write_count, 0);
  EXPECT_GT(total.read_count, 0);
  EXPECT_GT(total.repeated_scan_count, 0);
  EXPECT_GT(total.truncation_count, 0);
  EXPECT_GT(total.snapshot_count, 0);
  EXPECT_GT(total.lost_disk_count, 0);
  EXPECT_GT(total.membership_change_count, 0);
  EXPECT_GT(total.restore_count, 0);
}

TEST(RandomRun, keeps_all_properties_when_etcd_is_restored) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    ASSERT_EQ(run_seed(seed, 0, FaultSet::kRestoreEtcd).violation, "")
        << "replay with: simulate -v --restore-etcd --seed " << seed;
  }
}

TEST(RandomRun, keeps_all_properties_when_disks_are_declared_lost) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    ASSERT_EQ(run_seed(seed, 0, FaultSet::kDeclareLostDisks).violation, "")
        << "replay with: simulate -v --declare-lost --seed " << seed;
  }
}

TEST(RandomRun, keeps_all_properties_when_databases_are_damaged) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    ASSERT_EQ(run_seed(seed, 0, FaultSet::kLoseDisks, {.has_damaged_databases = true}).violation, "")
        << "replay with: simulate -v --damage-databases --seed " << seed;
  }
}

TEST(RandomRun, keeps_all_properties_when_repairs_are_suspended) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    ASSERT_EQ(run_seed(seed, 0, FaultSet::kLoseDisks, {.has_suspended_repairs = true}).violation, "")
        << "replay with: simulate -v --suspend-repairs --seed " << seed;
  }
}

TEST(RandomRun, keeps_all_properties_when_declarations_are_repeated) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    ASSERT_EQ(run_seed(seed, 0, FaultSet::kDeclareLostDisks, {.has_repeated_declarations = true}).violation,
              "")
        << "replay with: simulate -v --declare-lost --repeat-declarations --seed " << seed;
  }
}

TEST(RandomRun, keeps_all_properties_when_scans_skip_their_fences) {
  for (const auto& [fault_set, flag] : {std::pair(FaultSet::kLoseDisks, ""),
                                        {FaultSet::kRestoreEtcd, " --restore-etcd"},
                                        {FaultSet::kDeclareLostDisks, " --declare-lost"}}) {
    Statistics total;
    for (uint64_t seed = 1; seed <= 40; ++seed) {
      const RunResult result = run_seed(seed, 0, fault_set, {.has_unfenced_scans = true});
      ASSERT_EQ(result.violation, "") << "replay with: simulate -v --unfenced-scans --seed " << seed << flag;
      total += result.statistics;
    }
    EXPECT_GT(total.unstable_read_count, 0);
  }
}

TEST(RandomRun, replays_identically_from_its_seed) {
  const RunResult first = run_seed(7);
  const RunResult second = run_seed(7);
  EXPECT_EQ(first.event_count, second.event_count);
  EXPECT_EQ(first.statistics.message_count, second.statistics.message_count);
  EXPECT_NE(first.event_count, run_seed(8).event_count);
}

}  // namespace
}  // namespace driftless::simulator
