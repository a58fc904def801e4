#include "replica/selection/text_budget.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

using std::chrono::milliseconds;

TEST(TextBudget, LimitsTheReadsByTheTimeoutAndTheCores) {
  const TextBudget budget{.deadline = TimePoint() + milliseconds(1000)};
  EXPECT_TRUE(budget.check_read_count(800'000, 8));
  EXPECT_EQ(budget.check_read_count(800'001, 8).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(budget.check_read_count(800'000, 7).error().code, ErrorCode::kInvalidArgument);
}

TEST(TextBudget, ReportsOverloadIfEarlierAttemptsHaveUsedTheTime) {
  const TextBudget budget{.deadline = TimePoint() + milliseconds(80), .client_timeout = milliseconds(1000)};
  EXPECT_TRUE(budget.check_read_count(800'000, 8));
  EXPECT_EQ(budget.check_deadline().error().code, ErrorCode::kOverloaded);
}

TEST(TextBudget, ReportsACancellation) {
  const auto is_cancelled = std::make_shared<std::atomic<bool>>();
  const TextBudget budget{.deadline = TimePoint::max(), .is_cancelled = is_cancelled};
  EXPECT_TRUE(budget.check_deadline());
  *is_cancelled = true;
  EXPECT_EQ(budget.check_deadline().error().code, ErrorCode::kTimeout);
}

}  // namespace
}  // namespace driftless
