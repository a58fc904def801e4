#include "common/concurrency/memory_budget.h"

#include <gtest/gtest.h>

#include <deque>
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

TEST(MemoryBudgetTest, lets_some_of_the_reservations_that_grow_together_succeed) {
  const auto budget = std::make_shared<MemoryBudget>("responses", 80 * kMebibyte);
  std::deque<MemoryReservation> reservations;
  for (int count = 0; count < 8; ++count) {
    ASSERT_TRUE(reservations.emplace_back(budget).try_resize(10 * kMebibyte));
  }
  size_t granted_count = 0;
  for (MemoryReservation& reservation : reservations) {
    granted_count += reservation.try_resize(40 * kMebibyte) ? 1 : 0;
  }
  EXPECT_EQ(granted_count, 2);
}

TEST(MemoryBudgetTest, charges_a_large_reservation_in_full_and_refuses_one_above_the_capacity) {
  const auto budget = std::make_shared<MemoryBudget>("responses", 80 * kMebibyte);
  MemoryReservation large(budget);
  EXPECT_TRUE(large.try_resize(78 * kMebibyte));
  EXPECT_EQ(MemoryReservation(budget).try_resize(3 * kMebibyte).error().code, ErrorCode::kOverloaded);
  EXPECT_EQ(large.try_grow(3 * kMebibyte).error().code, ErrorCode::kTooLarge);
  EXPECT_TRUE(MemoryReservation(budget).try_resize(3 * kMebibyte));
}

}  // namespace
}  // namespace driftless
