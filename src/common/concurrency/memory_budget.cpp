#include "common/concurrency/memory_budget.h"

namespace driftless {
namespace {

constexpr size_t kMaxSmallReservationBytes = size_t{2} << 20;

}  // namespace

MemoryBudget::MemoryBudget(std::string description, size_t capacity_bytes)
    : description_(std::move(description)), capacity_bytes_(capacity_bytes) {}

Status MemoryReservation::try_resize(size_t byte_count) {
  const size_t capacity_bytes = budget_->capacity_bytes_;
  const size_t limit_bytes =
      capacity_bytes + (byte_count <= kMaxSmallReservationBytes ? capacity_bytes / 4 : 0);
  size_t used_bytes = budget_->used_bytes_;
  size_t other_bytes = 0;
  size_t granted_bytes = 0;
  do {
    other_bytes = used_bytes - byte_count_;
    const bool has_room = byte_count <= byte_count_ || other_bytes + byte_count <= limit_bytes;
    granted_bytes = has_room ? byte_count : 0;
  } while (!budget_->used_bytes_.compare_exchange_weak(used_bytes, other_bytes + granted_bytes));
  byte_count_ = granted_bytes;
  if (granted_bytes == byte_count) {
    return {};
  }
  if (byte_count > limit_bytes) {
    return make_error(ErrorCode::kTooLarge,
                      "the request needs at least {} bytes, and the budget for all {} is {}: ask for less",
                      byte_count, budget_->description_, capacity_bytes);
  }
  return make_error(ErrorCode::kOverloaded, "the {} in progress exceed the budget of {} bytes",
                    budget_->description_, capacity_bytes);
}

void MemoryReservation::resize(size_t byte_count) {
  budget_->used_bytes_ += byte_count - byte_count_;
  byte_count_ = byte_count;
}

}  // namespace driftless
