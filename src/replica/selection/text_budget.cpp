#include "replica/selection/text_budget.h"

#include "words/text_conditions.h"

namespace driftless {
namespace {

// Somewhat less than one core of an idle node reads from the page cache.
constexpr size_t kReadsPerCoreMs = 100;

}  // namespace

Status TextBudget::check_read_count(size_t read_count, size_t core_count) const {
  const auto timeout =
      std::chrono::ceil<std::chrono::milliseconds>(client_timeout.value_or(deadline - start_time));
  const size_t max_read_count =
      kReadsPerCoreMs * core_count * std::max(timeout, kMinTextSearchTimeout).count();
  if (read_count <= max_read_count) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the text conditions would read more texts than the {} that a node reads in {} ms: add a "
                    "filter or a rarer word, or raise the timeout_ms of a search",
                    max_read_count, timeout.count());
}

Status TextBudget::check_deadline() const {
  if (is_cancelled && *is_cancelled) {
    return make_error(ErrorCode::kTimeout, "the request was cancelled");
  }
  return Clock::now() <= deadline ? Status()
                                  : make_error(ErrorCode::kOverloaded,
                                               "a node is too busy to evaluate the text conditions in time");
}

}  // namespace driftless
