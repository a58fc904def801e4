#include "replica/selection/text_budget.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

using std::chrono::milliseconds;

// For a request with a limit of 1 s, on 8 cores.
ErrorCode get_error_code(milliseconds cpu_time, size_t read_count, size_t remaining_count,
                         milliseconds remaining_time = milliseconds(1000)) {
  const TextBudget budget{.deadline = TimePoint() + remaining_time, .client_timeout = milliseconds(1000)};
  return make_budget_error(budget, {read_count, remaining_count, 8, cpu_time}).code;
}

TEST(TextBudget, RefusesARequestThatIsTooLargeAtTheMeasuredRate) {
  EXPECT_EQ(get_error_code(milliseconds(8 * 250), 200'000, 1'000'000), ErrorCode::kInvalidArgument);
}

TEST(TextBudget, RefusesARequestThatIsTooLargeForAnIdleNodeAlsoOnABusyOne) {
  EXPECT_EQ(get_error_code(milliseconds(30), 30'000, 5'000'000), ErrorCode::kInvalidArgument);
}

TEST(TextBudget, ReportsOverloadIfAnIdleNodeWouldFinish) {
  EXPECT_EQ(get_error_code(milliseconds(30), 30'000, 1'000'000), ErrorCode::kOverloaded);
  EXPECT_EQ(get_error_code(milliseconds(0), 0, 0), ErrorCode::kOverloaded);
}

TEST(TextBudget, ReportsOverloadIfEarlierAttemptsHaveUsedTheTime) {
  EXPECT_EQ(get_error_code(milliseconds(160), 40'000, 1'000'000, milliseconds(80)), ErrorCode::kOverloaded);
}

}  // namespace
}  // namespace driftless
