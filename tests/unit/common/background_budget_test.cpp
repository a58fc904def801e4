#include "common/background_budget.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

using std::chrono::milliseconds;

class BackgroundBudgetTest : public testing::Test {
 protected:
  void observe_for(BackgroundBudget& budget, Duration delay, Duration period) {
    for (const TimePoint end = now + period; now < end; now += milliseconds(5)) {
      budget.observe_queueing_delay(delay, now);
    }
  }

  TimePoint now = TimePoint() + std::chrono::hours(1);
};

TEST_F(BackgroundBudgetTest, falls_to_the_floor_while_queries_wait_and_then_recovers) {
  BackgroundBudget budget({.max_cores = 4, .min_cores = 0.2});
  observe_for(budget, milliseconds(50), milliseconds(1000));
  EXPECT_DOUBLE_EQ(budget.get_cores(), 0.2);
  observe_for(budget, milliseconds(0), milliseconds(10000));
  EXPECT_DOUBLE_EQ(budget.get_cores(), 4);
}

TEST_F(BackgroundBudgetTest, settles_where_work_raises_the_usual_delay_by_the_allowed_ratio) {
  BackgroundBudget budget({.max_cores = 4, .min_cores = 0.2, .allowed_delay_ratio = 1.2});
  observe_for(budget, milliseconds(4), milliseconds(20000));
  EXPECT_LE(budget.get_cores(), 0.21);
  // Each core of background work adds a quarter to the delay, so the target is reached at 0.8 cores.
  double core_sum = 0;
  constexpr int kStepCount = 4000;
  for (int step = 0; step < kStepCount; ++step) {
    const double cores = budget.get_cores();
    std::ignore = budget.charge(std::chrono::duration_cast<Duration>(cores * milliseconds(5)), now);
    observe_for(budget, std::chrono::duration_cast<Duration>((1 + cores / 4) * milliseconds(4)),
                milliseconds(5));
    core_sum += cores;
  }
  EXPECT_NEAR(core_sum / kStepCount, 0.8, 0.2);
}

TEST_F(BackgroundBudgetTest, unthrottled_budget_ignores_the_delay) {
  BackgroundBudget budget({.max_cores = 4, .is_throttled = false});
  observe_for(budget, milliseconds(50), milliseconds(1000));
  EXPECT_DOUBLE_EQ(budget.get_cores(), 4);
}

TEST_F(BackgroundBudgetTest, pauses_hold_work_to_the_rate_and_idle_time_earns_no_credit) {
  BackgroundBudget budget({.max_cores = 0.25});
  for (int unit = 0; unit < 100; ++unit) {
    now += milliseconds(unit == 50 ? 60000 : 1);
    const Duration pause = budget.charge(milliseconds(1), now);
    EXPECT_EQ(pause, milliseconds(3));
    now += pause;
  }
}

TEST_F(BackgroundBudgetTest, charge_that_spans_a_stall_does_not_stop_background_work) {
  BackgroundBudget budget({.max_cores = 0.1, .min_cores = 0.1});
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
