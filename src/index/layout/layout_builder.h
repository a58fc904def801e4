// Builds a Layout in short steps: k-means on a sample, assignment of all rows, and one cluster at a time.
#pragma once

#include <vector>

#include "common/concurrency/mutex.h"
#include "index/layout/code_sum.h"
#include "index/layout/layout.h"
#include "index/shard_index_options.h"
#include "index/store/page_pool.h"

namespace driftless {

// Thread-safe. The steps of one phase run in parallel.
class LayoutBuilder {
 public:
  // Takes the rows of `positions` that are visible in segments, and keeps their segments in memory.
  LayoutBuilder(const std::vector<SegmentView>& segments, PositionRange positions,
                const ShardIndexOptions& options, std::shared_ptr<PagePool> page_pool = nullptr);

  struct StepResult {
    bool did_work = false;  // False while other threads run the last steps of a phase, and after the end.
    LayoutPointer layout;   // Set by the last step.
    double finished_row_count = 0;  // The step's share of the work, times the layout's rows.
  };
  StepResult run_step();

 private:
  enum class Phase { kCollect, kTrain, kAssign, kBuild, kDone };

  // These need no lock.
  void collect_rows(size_t segment_index);
  void train_centroids(size_t step);
  void assign_rows(size_t step);
  void build_cluster_at(size_t cluster_index);
  LayoutEntry get_row(size_t index) const;
  std::vector<Code> draw_codes(size_t first_sample, size_t count) const;
  std::vector<uint32_t> find_nearest_centroids(std::span<const Code> codes) const;

  // These require mutex_, and that no step is running.
  void finish_phase() EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void start_phase(Phase phase, size_t step_count) EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void start_training() EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void update_centroids() EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void start_building() EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void set_centroids(std::vector<Code> centroids) EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const Kernels& kernels_;
  const size_t cluster_row_count_;
  const std::shared_ptr<PagePool> page_pool_;
  std::vector<SegmentView> segments_;
  std::shared_ptr<Layout> layout_;

  Mutex mutex_;
  Phase phase_ = Phase::kCollect;
  size_t step_count_ = 0;
  size_t started_step_count_ GUARDED_BY(mutex_) = 0;
  size_t finished_step_count_ GUARDED_BY(mutex_) = 0;

  std::vector<std::vector<uint16_t>> visible_rows_;  // By segment.
  std::vector<size_t> row_count_sums_;               // The visible rows up to and including each segment.
  size_t step_row_count_ = 0;
  size_t sample_count_ = 0;
  size_t iteration_ = 0;
  std::vector<CodeSum> sums_ GUARDED_BY(mutex_);
  std::vector<std::vector<LayoutEntry>> members_;  // By centroid. Guarded by mutex_ during kAssign.
};

}  // namespace driftless
