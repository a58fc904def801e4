#include "common/concurrency/background_budget.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

using std::chrono::milliseconds;

class BackgroundBudgetTest : public testing::Test {
 protected:
  // Background work uses the whole budget for 20 s. get_load receives the cores that it leaves to scans.
  void run_background_work(BackgroundBudget& budget, const std::function<LoadObservation(double)>& get_load) {
    for (int step = 0; step < 4000; ++step) {
      const double cores = budget.get_cores();
      budget.charge(std::chrono::duration_cast<Duration>(cores * milliseconds(5)), now += milliseconds(5));
      LoadObservation load = get_load(8 - cores);
      load.scan_time = busy_scan_thread_count * milliseconds(5);
      budget.observe_load(load, now);
    }
  }

  int busy_scan_thread_count = 5;
  TimePoint now = TimePoint() + std::chrono::hours(1);
};

TEST_F(BackgroundBudgetTest, settles_where_scans_reach_their_target_latency) {
  BackgroundBudget budget({.core_count = 8});
  run_background_work(budget, [](double scan_cores) { return LoadObservation{6 / (1 + scan_cores)}; });
  EXPECT_NEAR(budget.get_cores(), 3, 0.05);
  EXPECT_EQ(budget.get_scan_thread_limit(), 5);
}

TEST_F(BackgroundBudgetTest, keeps_the_cores_of_unscanned_shards_under_any_load) {
  BackgroundBudget budget({.core_count = 8});
  run_background_work(budget, [](double) { return LoadObservation{5, 0.25}; });
  EXPECT_DOUBLE_EQ(budget.get_cores(), 1.5);
  run_background_work(budget, [](double) { return LoadObservation{5}; });
  EXPECT_DOUBLE_EQ(budget.get_cores(), 0.4);
  run_background_work(budget, [](double) { return LoadObservation(); });
  EXPECT_DOUBLE_EQ(budget.get_cores(), 8);
}

TEST_F(BackgroundBudgetTest, a_few_slow_searches_do_not_leave_the_node_idle) {
  BackgroundBudget budget({.core_count = 8});
  busy_scan_thread_count = 1;
  run_background_work(budget, [](double) { return LoadObservation{5}; });
  EXPECT_NEAR(budget.get_cores(), 4.33, 0.01);
}

TEST_F(BackgroundBudgetTest, new_work_beside_searches_starts_at_a_low_rate) {
  BackgroundBudget budget({.core_count = 8});
  budget.observe_load({0.1, 0, milliseconds(800)}, now);
  EXPECT_DOUBLE_EQ(budget.get_cores(), 1);
  EXPECT_EQ(budget.get_scan_thread_limit(), 8);
}

TEST_F(BackgroundBudgetTest, unthrottled_budget_ignores_the_latency) {
  BackgroundBudget budget({.core_count = 8, .is_throttled = false});
  run_background_work(budget, [](double) { return LoadObservation{5}; });
  EXPECT_DOUBLE_EQ(budget.get_cores(), 8);
  EXPECT_EQ(budget.get_scan_thread_limit(), 8);
}

TEST_F(BackgroundBudgetTest, pauses_hold_work_to_the_rate_and_idle_time_earns_no_credit) {
  BackgroundBudget budget({});
  budget.observe_load({1, 1.0 / 3, milliseconds(100)}, now);
  for (int unit = 0; unit < 100; ++unit) {
    now += milliseconds(unit == 50 ? 60000 : 1);
    const Duration pause = budget.charge(milliseconds(1), now);
    EXPECT_EQ(pause, milliseconds(3));
    now += pause;
  }
}

TEST_F(BackgroundBudgetTest, charge_that_spans_a_stall_does_not_stop_background_work) {
  BackgroundBudget budget({});
  budget.observe_load({1, 0, milliseconds(100)}, now);
  EXPECT_LE(budget.charge(milliseconds(12000), now), milliseconds(500));
  EXPECT_LE(budget.charge(milliseconds(1), now), milliseconds(500));
}

TEST_F(BackgroundBudgetTest, pace_reports_the_stop) {
  BackgroundBudget budget({});
  EXPECT_TRUE(budget.pace());
  budget.stop();
  EXPECT_FALSE(budget.pace());
}

}  // namespace
}  // namespace driftless
