// The time that a request with text conditions may take, and the error when that is not enough.
#pragma once

#include <atomic>
#include <memory>

#include "common/result.h"
#include "common/types.h"

namespace driftless {

struct TextBudget {
  TimePoint start_time;
  TimePoint deadline;
  std::shared_ptr<const std::atomic<bool>> is_cancelled;  // Optional.
};

struct TextProgress {
  size_t read_count = 0;
  size_t remaining_count = 0;  // The texts that certainly have to be read too.
  size_t core_count = 1;
};

// For a request that cannot end before the deadline. Returns kInvalidArgument if it has too many texts even
// for an idle node, and otherwise kOverloaded, because a repeat may succeed.
Error make_budget_error(const TextBudget& budget, const TextProgress& progress, TimePoint now);

}  // namespace driftless
