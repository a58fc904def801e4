#include "replica/selection/text_budget.h"

#include <fmt/format.h>

namespace driftless {
namespace {

// About what one core of an idle node takes for a cached text.
constexpr Duration kIdleReadTime = std::chrono::microseconds(2);

}  // namespace

Error make_budget_error(const TextBudget& budget, const TextProgress& progress) {
  const Duration limit = budget.client_timeout.value_or(budget.deadline - budget.start_time);
  // Unlike the elapsed time, the processor time hardly depends on the node's other work.
  const Duration read_time =
      std::max<Duration>(kIdleReadTime, progress.cpu_time / std::max<size_t>(progress.read_count, 1));
  if (read_time * (progress.read_count + progress.remaining_count) <= limit * progress.core_count) {
    return {ErrorCode::kOverloaded, "a node is too busy to evaluate contains and excludes in time"};
  }
  return {ErrorCode::kInvalidArgument,
          fmt::format(
              "contains and excludes would read more texts than a node can within the limit of {} ms: add "
              "a filter or a rarer word, or raise the timeout_ms of a search",
              std::chrono::ceil<std::chrono::milliseconds>(limit).count())};
}

}  // namespace driftless
