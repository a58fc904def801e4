// One pass over memory that several submissions share.
#pragma once

#include <deque>
#include <vector>

#include "index/scan/hit_collector.h"
#include "index/scan_engine.h"

namespace driftless {

struct Submission {
  std::vector<IndexSnapshotPointer> snapshots;
  std::vector<IndexQuery> queries;
  TimePoint arrival_time;
  TimePoint deadline;
  Callback<void(ScanResult)> on_result;
};

// A round consists of tasks, which any threads may run at the same time.
class ScanRound {
 public:
  ScanRound(std::vector<Submission> submissions, const Kernels& kernels);

  // At least 1.
  size_t get_task_count() const { return std::max<size_t>(1, tasks_.size()); }
  void run_task(size_t task_index);
  // Runs the submissions' callbacks. Requires that all tasks have finished.
  void deliver_results();

 private:
  // One query's search of one segment.
  struct SegmentSearch {
    const IndexQuery* query;
    HitCollector* collector;
    const SegmentView* view;
  };
  // All searches of one segment.
  struct Task {
    uint32_t row_count = 0;
    std::vector<SegmentSearch> searches;
  };

  std::vector<Submission> submissions_;
  const Kernels& kernels_;
  std::deque<HitCollector> collectors_;  // One per query, in the order of submission.
  std::vector<Task> tasks_;
};

}  // namespace driftless
