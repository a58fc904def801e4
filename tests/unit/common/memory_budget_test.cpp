#include "common/concurrency/memory_budget.h"

#include <gtest/gtest.h>

#include <optional>

namespace driftless {
namespace {

constexpr size_t kMebibyte = size_t{1} << 20;

TEST(MemoryBudgetTest, refuses_large_reservations_before_small_ones_and_recovers_on_release) {
  const auto budget = std::make_shared<MemoryBudget>("responses", 80 * kMebibyte);
  std::optional<MemoryReservation> first(budget);
  MemoryReservation second(budget);
  MemoryReservation third(budget);
  ASSERT_TRUE(first->try_resize(40 * kMebibyte));
  EXPECT_FALSE(budget->is_under_pressure());
  ASSERT_TRUE(second.try_resize(40 * kMebibyte));
  EXPECT_TRUE(budget->is_under_pressure());

  EXPECT_EQ(third.try_resize(3 * kMebibyte).error().code, ErrorCode::kOverloaded);
  EXPECT_EQ(third.get_byte_count(), 0);
  EXPECT_TRUE(third.try_resize(1000));
  first.reset();
  EXPECT_TRUE(third.try_grow(3 * kMebibyte));
}

TEST(MemoryBudgetTest, grants_a_single_reservation_above_the_capacity) {
  const auto budget = std::make_shared<MemoryBudget>("responses", 80 * kMebibyte);
  MemoryReservation oversized(budget);
  EXPECT_TRUE(oversized.try_resize(200 * kMebibyte));
  EXPECT_TRUE(MemoryReservation(budget).try_resize(3 * kMebibyte));
}

}  // namespace
}  // namespace driftless
