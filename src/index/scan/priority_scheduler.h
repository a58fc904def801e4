// Runs a step of a batch search only while no interactive search has one that can run.
#pragma once

#include "index/scan/scheduler.h"

namespace driftless {

// Each priority has a Scheduler of its own, so batch searches take none of the other's capacity or budgets.
// The methods are those of a Scheduler.
class PriorityScheduler {
 public:
  explicit PriorityScheduler(const ScanEngineOptions& options);

  // Moves from all of the searches, or fails with kOverloaded.
  Status add_searches(TimePoint now, ScheduledSearches& searches);

  bool take_task(TimePoint now, ScanTask& task);
  void finish_task(const ScanTask& task) { select_scheduler(*task.step_owner).finish_task(task); }
  ScheduledSearches take_finished_searches();
  bool has_finished_searches() const {
    return interactive_.has_finished_searches() || batch_.has_finished_searches();
  }

  void fail_all_searches(const Error& error);
  size_t count_queued_searches() const {
    return interactive_.count_queued_searches() + batch_.count_queued_searches();
  }
  // Of the interactive searches, so that repairs do not yield to batch ones.
  Duration get_queueing_delay(TimePoint now) const { return interactive_.get_queueing_delay(now); }

 private:
  Scheduler& select_scheduler(const ScheduledSearch& search) {
    return search.search->query.is_batch ? batch_ : interactive_;
  }

  Scheduler interactive_;
  Scheduler batch_;
};

}  // namespace driftless
