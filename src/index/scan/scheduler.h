// Decides what each scan thread does next. It has no threads, locks or clock of its own.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "index/scan/expensive_lane.h"
#include "index/scan/scan_workspace.h"
#include "index/scan/search.h"
#include "index/scan_engine.h"

namespace driftless {

// What the queries of one call of ScanEngine::submit share.
struct Submission {
  SearchScope scope;
  TimePoint arrival_time;
  TimePoint deadline;
  QueryCallback on_result;
};

struct ScheduledSearch {
  ScheduledSearch(std::shared_ptr<Submission> owner, size_t index, IndexQuery query);

  // Runs the submission's callback.
  void deliver_result();
  bool is_expensive() const { return account.is_expensive(); }

  const std::shared_ptr<Submission> submission;
  const size_t query_index;
  const std::unique_ptr<Search> search;

  // These belong to the Scheduler.
  SearchAccount account;
  TimePoint step_order;   // The key of Scheduler::steps_.
  bool has_step = false;  // Queued or running.
  bool has_started = false;
  std::optional<Error> error;
};

using ScheduledSearches = std::vector<std::unique_ptr<ScheduledSearch>>;

// A step of one search.
struct ScanTask {
  void run_work(ScanWorkspace& workspace);

  ScheduledSearch* step_owner = nullptr;
  WorkCost step_cost{};
  WorkCost exempt_cost{};  // See Search.
};

// The oldest submission's steps come first, because its reply waits for all its searches.
class Scheduler {
 public:
  explicit Scheduler(const ScanEngineOptions& options)
      : options_(options), expensive_(options.thread_count) {}

  // Fails with kOverloaded if no more searches should be added.
  Status check_capacity(TimePoint now) const;
  void add_search(std::unique_ptr<ScheduledSearch> search);

  // Sets task and returns true, unless nothing can run before a search is added or a task is finished.
  bool take_task(TimePoint now, ScanTask& task);
  void finish_task(const ScanTask& task);
  // Returns the searches that have a result or an error, and that no task refers to.
  ScheduledSearches take_finished_searches() { return std::exchange(finished_, {}); }
  bool has_finished_searches() const { return !finished_.empty(); }

  void fail_all_searches(const Error& error);
  // take_task includes this.
  void fail_abandoned_searches(TimePoint now);
  size_t count_queued_searches() const { return waiting_.size() + steps_.size(); }
  // Returns how long the oldest search that has not started has waited, or zero.
  Duration get_queueing_delay(TimePoint now) const;

 private:
  void fail_searches(absl::FunctionRef<std::optional<Error>(const ScheduledSearch&)> get_error);
  // Withdraws the search's work that has not started.
  void set_error(ScheduledSearch& search, Error error);
  void admit_search(TimePoint now);
  void spend_expensive_budget(WorkCost cost);
  void charge_search(ScheduledSearch& search, WorkCost cost);
  void record_work(ScheduledSearch& search, WorkCost cost);
  void queue_step(ScheduledSearch& search);
  // Queues whatever the search needs next, or finishes it.
  void advance_search(ScheduledSearch& search);
  size_t count_active_ordinary_searches() const { return active_.size() - expensive_.get_account_count(); }

  const ScanEngineOptions options_;
  std::deque<std::unique_ptr<ScheduledSearch>> waiting_;
  ScheduledSearches active_;
  ExpensiveLane expensive_;  // Holds a subset of active_.
  std::deque<ScheduledSearch*> steps_;
  ScheduledSearches finished_;
  TimePoint next_abandonment_check_time_;
};

}  // namespace driftless
