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

TEST_F(BackgroundBudgetTest, pace_reports_the_stop) {
  BackgroundBudget budget({});
  EXPECT_TRUE(budget.pace());
  budget.stop();
  EXPECT_FALSE(budget.pace());
}

}  // namespace
}  // namespace driftless
