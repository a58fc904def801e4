// The time that a request with text conditions may take, and the error when that is not enough.
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "common/result.h"
#include "common/types.h"

namespace driftless {

struct TextBudget {
  TimePoint start_time;
  TimePoint deadline;
  std::shared_ptr<const std::atomic<bool>> is_cancelled;  // Optional.
  // The client's limit, if queues and other replicas may have used a part of it before start_time.
  std::optional<Duration> client_timeout;

  bool has_ended(TimePoint now) const { return now > deadline || (is_cancelled && *is_cancelled); }
};

struct TextProgress {
  size_t read_count = 0;
  size_t remaining_count = 0;  // The texts that certainly have to be read too.
  size_t core_count = 1;
  Duration cpu_time{};  // Of the read_count texts.
};

// For a request that cannot end before the deadline. Returns kInvalidArgument if it has too many texts even
// for an idle node, and otherwise kOverloaded, because a repeat may succeed.
Error make_budget_error(const TextBudget& budget, const TextProgress& progress);

}  // namespace driftless
