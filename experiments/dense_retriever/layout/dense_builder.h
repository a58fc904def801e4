// Builds a DenseLayout in short steps: k-means on a sample, assignment of all rows, and one cluster at a
// time.
#pragma once

#include <vector>

#include "common/concurrency/mutex.h"
#include "index/dense/layout/code_sum.h"
#include "index/dense/layout/dense_layout.h"
#include "index/dense/layout/page_pool.h"
#include "index/layout/build_job.h"
#include "index/shard_index_options.h"

namespace driftless {

class DenseBuilder : public BuildJob {
 public:
  // Takes the rows of `positions` that are visible in segments, and keeps their segments in memory.
  DenseBuilder(const std::vector<SegmentView>& segments, PositionRange positions,
               const ShardIndexOptions& options, std::shared_ptr<PagePool> page_pool = nullptr);

  // Requires that the last step has run.
  LayoutPointer get_layout() const { return layout_; }

 private:
  enum class Phase { kNone, kCollect, kTrain, kAssign, kBuild };

  size_t start_next_phase() override;
  double run_phase_step(size_t step) override;

  // These run within steps.
  void collect_rows(size_t segment_index);
  void train_centroids(size_t step);
  void assign_rows(size_t step);
  void build_cluster_at(size_t cluster_index);
  LayoutEntry get_row(size_t index) const;
  std::vector<Code> draw_codes(size_t first_sample, size_t count) const;
  std::vector<uint32_t> find_nearest_centroids(std::span<const Code> codes) const;

  // These run between phases.
  size_t start_phase(Phase phase, size_t step_count);
  size_t start_training();
  void update_centroids();
  size_t start_building();
  void set_centroids(std::vector<Code> centroids);

  const Kernels& kernels_;
  const size_t cluster_row_count_;
  const std::shared_ptr<PagePool> page_pool_;
  std::vector<SegmentView> segments_;
  std::shared_ptr<DenseLayout> layout_;

  Mutex mutex_;
  Phase phase_ = Phase::kNone;
  size_t step_count_ = 0;

  std::vector<std::vector<uint16_t>> visible_rows_;  // By segment.
  std::vector<size_t> row_count_sums_;               // The visible rows up to and including each segment.
  size_t step_row_count_ = 0;
  size_t sample_count_ = 0;
  size_t iteration_ = 0;
  std::vector<CodeSum> sums_;                      // Guarded by mutex_ during kTrain.
  std::vector<std::vector<LayoutEntry>> members_;  // By centroid. Guarded by mutex_ during kAssign.
};

}  // namespace driftless
