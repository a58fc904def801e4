#include "replica/selection/text_budget.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

using std::chrono::milliseconds;

// For a request with a limit of 1 s, on 8 cores.
ErrorCode get_error_code(milliseconds elapsed, size_t read_count, size_t remaining_count) {
  const TextBudget budget{.deadline = TimePoint() + milliseconds(1000)};
  return make_budget_error(budget, {read_count, remaining_count, 8}, TimePoint() + elapsed).code;
}

TEST(TextBudget, RefusesARequestThatIsTooLargeAtTheMeasuredRate) {
  EXPECT_EQ(get_error_code(milliseconds(250), 200'000, 1'000'000), ErrorCode::kInvalidArgument);
}

TEST(TextBudget, RefusesARequestThatIsTooLargeForAnIdleNodeAlsoOnABusyOne) {
  EXPECT_EQ(get_error_code(milliseconds(900), 30'000, 5'000'000), ErrorCode::kInvalidArgument);
}

TEST(TextBudget, ReportsOverloadIfAnIdleNodeWouldFinish) {
  EXPECT_EQ(get_error_code(milliseconds(900), 30'000, 1'000'000), ErrorCode::kOverloaded);
  EXPECT_EQ(get_error_code(milliseconds(1100), 0, 0), ErrorCode::kOverloaded);
}

}  // namespace
}  // namespace driftless
