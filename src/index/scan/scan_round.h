// One pass over memory that several submissions share.
#pragma once

#include <deque>
#include <vector>

#include "index/scan/filtering.h"
#include "index/scan/shared_scans.h"
#include "index/scan_engine.h"

namespace driftless {

struct Submission {
  std::vector<IndexSnapshotPointer> snapshots;
  std::vector<IndexQuery> queries;
  TimePoint arrival_time;
  TimePoint deadline;
  Callback<void(ScanResult)> on_result;
};

using ScanTask = Callback<void(ScanWorkspace&)>;

// A round has three phases: filtering, seeding and scanning. Each consists of tasks, which any threads may
// run at the same time. All other calls require that no task is running.
class ScanRound {
 public:
  ScanRound(std::vector<Submission> submissions, const Kernels& kernels);

  // Returns the tasks of the next phase that has any, or none if the round is complete.
  std::vector<ScanTask> plan_next_phase();
  bool is_in_last_phase() const { return next_phase_ == kPhaseCount; }

  // Runs the submissions' callbacks.
  void deliver_results();

 private:
  static constexpr size_t kPhaseCount = 3;

  struct ClusterVisit {
    size_t rank = 0;  // The best among the searches' nearest clusters.
    LayoutScan* scan = nullptr;
    const Cluster* cluster = nullptr;
  };

  void plan_filtering(std::vector<ScanTask>& tasks);
  void plan_seeding(std::vector<ScanTask>& tasks);
  void plan_scanning(std::vector<ScanTask>& tasks);
  void join_scans(Search& search, const IndexSnapshot& snapshot);
  void order_cluster_visits();

  std::vector<Submission> submissions_;
  const Kernels& kernels_;
  size_t next_phase_ = 0;
  std::deque<Search> searches_;  // In the order of submission.
  std::vector<FilterGroup> filter_groups_;
  std::vector<Search*> pruned_searches_;
  absl::flat_hash_map<std::pair<const Segment*, uint32_t>, SegmentScan> segment_scans_;  // By first row too.
  absl::flat_hash_map<const Layout*, std::unique_ptr<LayoutScan>> layout_scans_;
  std::vector<ClusterVisit> cluster_visits_;
};

}  // namespace driftless
