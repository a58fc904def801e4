#include "index/scan/priority_scheduler.h"

#include <algorithm>

namespace driftless {
namespace {

// The gateways keep the queue of batch searches short, so it is long only during a burst of interactive ones.
constexpr int kBatchQueueingDelayFactor = 4;

ScanEngineOptions derive_batch_options(ScanEngineOptions options) {
  options.max_queueing_delay =
      std::min(options.max_queueing_delay, Duration::max() / kBatchQueueingDelayFactor) *
      kBatchQueueingDelayFactor;
  return options;
}

}  // namespace

PriorityScheduler::PriorityScheduler(const ScanEngineOptions& options)
    : interactive_(options), batch_(derive_batch_options(options)) {}

Status PriorityScheduler::add_searches(TimePoint now, ScheduledSearches& searches) {
  const bool is_batch = std::ranges::all_of(searches, [](const std::unique_ptr<ScheduledSearch>& search) {
    return search->search->query.is_batch;
  });
  DRIFTLESS_RETURN_IF_ERROR((is_batch ? batch_ : interactive_).check_capacity(now));
  for (std::unique_ptr<ScheduledSearch>& search : searches) {
    Scheduler& scheduler = select_scheduler(*search);
    scheduler.add_search(std::move(search));
  }
  return {};
}

bool PriorityScheduler::take_task(TimePoint now, ScanTask& task) {
  batch_.fail_abandoned_searches(now);
  return interactive_.take_task(now, task) || batch_.take_task(now, task);
}

ScheduledSearches PriorityScheduler::take_finished_searches() {
  ScheduledSearches searches = interactive_.take_finished_searches();
  std::ranges::move(batch_.take_finished_searches(), std::back_inserter(searches));
  return searches;
}

void PriorityScheduler::fail_all_searches(const Error& error) {
  interactive_.fail_all_searches(error);
  batch_.fail_all_searches(error);
}

}  // namespace driftless
