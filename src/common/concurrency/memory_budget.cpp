#include "common/concurrency/memory_budget.h"

#include <algorithm>

namespace driftless {
namespace {

constexpr size_t kMaxSmallReservationBytes = size_t{2} << 20;

}  // namespace

MemoryBudget::MemoryBudget(std::string description, size_t capacity_bytes)
    : description_(std::move(description)), capacity_bytes_(capacity_bytes) {}

Status MemoryReservation::try_resize(size_t byte_count) {
  const size_t previous_count = byte_count_;
  const size_t capacity_bytes = budget_->capacity_bytes_;
  const size_t limit_bytes =
      capacity_bytes + (byte_count <= kMaxSmallReservationBytes ? capacity_bytes / 4 : 0);
  resize(byte_count);
  if (byte_count <= previous_count || budget_->used_bytes_ <= limit_bytes) {
    return {};
  }
  resize(previous_count);
  return make_error(ErrorCode::kOverloaded, "the {} in progress exceed the budget of {} bytes",
                    budget_->description_, capacity_bytes);
}

void MemoryReservation::resize(size_t byte_count) {
  // One reservation counts as half of the capacity at most, so that the largest valid request can succeed.
  const size_t max_counted_bytes = budget_->capacity_bytes_ / 2;
  budget_->used_bytes_ += std::min(byte_count, max_counted_bytes) - std::min(byte_count_, max_counted_bytes);
  byte_count_ = byte_count;
}

}  // namespace driftless
