// Submissions that join the scan together, and finish together.
#pragma once

#include <deque>
#include <vector>

#include "index/query.h"
#include "index/scan/filtering.h"
#include "index/snapshot.h"

namespace driftless {

struct Submission {
  std::vector<IndexSnapshotPointer> snapshots;
  std::vector<IndexQuery> queries;
  TimePoint arrival_time;
  TimePoint deadline;
  Callback<void(ScanResult)> on_result;
};

// Tasks of one list may run at the same time, on any threads.
using ScanTasks = std::vector<Callback<void(ScanWorkspace&)>>;

// Its searches go through filtering, seeding, and then the steps of the scan. Not thread-safe.
class Cohort {
 public:
  explicit Cohort(std::vector<Submission> submissions);

  ScanTasks plan_filtering();
  // Requires that the filtering tasks have finished.
  ScanTasks plan_seeding();
  // Runs the submissions' callbacks. Requires that all steps have finished.
  void deliver_results();

  std::deque<Search>& get_searches() { return searches_; }
  // Returns the most rows that one of the searches covers.
  size_t get_max_row_count() const { return max_row_count_; }

 private:
  std::vector<Submission> submissions_;
  std::deque<Search> searches_;  // In the order of submission.
  size_t max_row_count_ = 0;
  std::vector<FilterGroup> filter_groups_;
  std::vector<Search*> seeded_searches_;
};

}  // namespace driftless
