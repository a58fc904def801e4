#include "common/concurrency/memory_budget.h"

#include <algorithm>

namespace driftless {
namespace {

constexpr size_t kMaxSmallReservationBytes = size_t{2} << 20;

}  // namespace

MemoryBudget::MemoryBudget(std::string description, size_t capacity_bytes)
    : description_(std::move(description)), capacity_bytes_(capacity_bytes) {}

// One reservation counts as half of the capacity at most, so that the largest valid request can succeed.
size_t MemoryReservation::compute_charge(size_t byte_count) const {
  return std::min(byte_count, budget_->capacity_bytes_ / 2);
}

Status MemoryReservation::try_resize(size_t byte_count) {
  const size_t capacity_bytes = budget_->capacity_bytes_;
  const size_t limit_bytes =
      capacity_bytes + (byte_count <= kMaxSmallReservationBytes ? capacity_bytes / 4 : 0);
  size_t used_bytes = budget_->used_bytes_;
  size_t other_bytes = 0;
  size_t granted_bytes = 0;
  do {
    other_bytes = used_bytes - compute_charge(byte_count_);
    const bool has_room =
        byte_count <= byte_count_ || other_bytes + compute_charge(byte_count) <= limit_bytes;
    granted_bytes = has_room ? byte_count : 0;
  } while (
      !budget_->used_bytes_.compare_exchange_weak(used_bytes, other_bytes + compute_charge(granted_bytes)));
  byte_count_ = granted_bytes;
  if (granted_bytes == byte_count) {
    return {};
  }
  return make_error(ErrorCode::kOverloaded, "the {} in progress exceed the budget of {} bytes",
                    budget_->description_, capacity_bytes);
}

void MemoryReservation::resize(size_t byte_count) {
  budget_->used_bytes_ += compute_charge(byte_count) - compute_charge(byte_count_);
  byte_count_ = byte_count;
}

}  // namespace driftless
