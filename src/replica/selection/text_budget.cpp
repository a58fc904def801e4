#include "replica/selection/text_budget.h"

#include <fmt/format.h>

namespace driftless {
namespace {

// A node that takes longer than this for each text is busy with other work.
constexpr Duration kMaxReadTime = std::chrono::microseconds(20);
// About what one core of an idle node takes for a cached text.
constexpr Duration kIdleReadTime = std::chrono::microseconds(2);

}  // namespace

Error make_budget_error(const TextBudget& budget, const TextProgress& progress, TimePoint now) {
  const Duration limit = budget.deadline - budget.start_time;
  const bool is_busy = now - budget.start_time > kMaxReadTime * progress.read_count;
  const bool fits_idle_node =
      kIdleReadTime * (progress.read_count + progress.remaining_count) <= limit * progress.core_count;
  if (is_busy && fits_idle_node) {
    return {ErrorCode::kOverloaded, "a node is too busy to evaluate contains and excludes in time"};
  }
  return {ErrorCode::kInvalidArgument,
          fmt::format(
              "contains and excludes would read more texts than a node can within the limit of {} ms: add "
              "a filter or a rarer word, or raise the timeout_ms of a search",
              std::chrono::ceil<std::chrono::milliseconds>(limit).count())};
}

}  // namespace driftless
