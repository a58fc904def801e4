// The time that a request with text conditions may take, and the number of texts that it may read.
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

  // Fails with kInvalidArgument if a request with this time limit may not read read_count texts in all. The
  // result depends neither on the clock nor on the node's load.
  [[nodiscard]] Status check_read_count(size_t read_count, size_t core_count) const;
  // Fails with kTimeout after a cancellation, and with kOverloaded after the deadline.
  [[nodiscard]] Status check_deadline() const;
};

}  // namespace driftless
