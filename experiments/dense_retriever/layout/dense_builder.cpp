#include "index/dense/layout/dense_builder.h"

#include <algorithm>

#include "common/arithmetic.h"
#include "common/hash.h"
#include "index/dense/layout/cluster_builder.h"

namespace driftless {
namespace {

// Assigning rows takes time in proportion to the cluster count, so the largest layouts get larger clusters.
constexpr size_t kMaxClusterCount = 2048;
constexpr size_t kSamplesPerCluster = 64;
constexpr size_t kIterationCount = 10;
constexpr size_t kStepComparisonCount = size_t{1} << 21;
constexpr size_t kMaxStepRowCount = 4096;
// Of the time to build a large layout.
constexpr double kAssignmentShare = 0.25;

}  // namespace

DenseBuilder::DenseBuilder(const std::vector<SegmentView>& segments, PositionRange positions,
                           const ShardIndexOptions& options, std::shared_ptr<PagePool> page_pool)
    : kernels_(get_kernels(options.instruction_set)),
      cluster_row_count_(options.cluster_row_count),
      page_pool_(std::move(page_pool)),
      layout_(std::make_shared<DenseLayout>()) {
  segments_ = layout_->cover_positions(segments, positions);
  visible_rows_.resize(segments_.size());
}

double DenseBuilder::run_phase_step(size_t step) {
  double phase_share = 0;
  if (phase_ == Phase::kCollect) {
    collect_rows(step);
  } else if (phase_ == Phase::kTrain) {
    train_centroids(step);
  } else if (phase_ == Phase::kAssign) {
    assign_rows(step);
    phase_share = kAssignmentShare;
  } else {
    build_cluster_at(step);
    phase_share = 1 - kAssignmentShare;
  }
  return phase_share * static_cast<double>(layout_->row_count) / static_cast<double>(step_count_);
}

size_t DenseBuilder::start_phase(Phase phase, size_t step_count) {
  phase_ = phase;
  return step_count_ = step_count;
}

size_t DenseBuilder::start_next_phase() {
  switch (phase_) {
    case Phase::kNone:
      return start_phase(Phase::kCollect, segments_.size());
    case Phase::kCollect:
      return start_training();
    case Phase::kTrain:
      update_centroids();
      return ++iteration_ == kIterationCount
                 ? start_phase(Phase::kAssign, divide_rounding_up(layout_->row_count, step_row_count_))
                 : step_count_;
    case Phase::kAssign:
      return start_building();
    default:
      return 0;
  }
}

void DenseBuilder::collect_rows(size_t segment_index) {
  const SegmentView& view = segments_[segment_index];
  const uint32_t end_row = find_row(view, layout_->positions.end);
  for (uint32_t row = find_row(view, layout_->positions.begin); row < end_row; ++row) {
    if (is_row_visible(view, row)) {
      visible_rows_[segment_index].push_back(row);
    }
  }
}

LayoutEntry DenseBuilder::get_row(size_t index) const {
  const size_t segment_index = std::ranges::upper_bound(row_count_sums_, index) - row_count_sums_.begin();
  const std::vector<uint16_t>& rows = visible_rows_[segment_index];
  return {segment_index, rows[index + rows.size() - row_count_sums_[segment_index]]};
}

// Each iteration draws another sample.
std::vector<Code> DenseBuilder::draw_codes(size_t first_sample, size_t count) const {
  std::vector<LayoutEntry> entries(count);
  for (size_t index = 0; index < count; ++index) {
    entries[index] = get_row(hash_bytes("", iteration_ << 32 | (first_sample + index)) % layout_->row_count);
  }
  return gather_codes(entries, segments_);
}

// Pads centroids with copies of the last, which are never the first nearest.
void DenseBuilder::set_centroids(std::vector<Code> centroids) {
  const Code last = centroids.back();
  centroids.resize(divide_rounding_up(centroids.size(), kProductRowCount) * kProductRowCount, last);
  layout_->centroids.resize(centroids.size());
  layout_->centroid_norms.resize(centroids.size());
  std::ranges::transform(centroids, layout_->centroids.begin(), add_bias);
  std::ranges::transform(centroids, layout_->centroid_norms.begin(), compute_squared_norm);
}

std::vector<uint32_t> DenseBuilder::find_nearest_centroids(std::span<const Code> codes) const {
  const RowRange centroids{layout_->centroids.data(), layout_->centroid_norms.data(),
                           layout_->centroids.size()};
  std::vector<uint32_t> nearest;
  for (size_t first = 0; first < codes.size(); first += kLaneCount) {
    const Lanes<int32_t> lanes = kernels_.find_nearest_rows(centroids, make_panel(codes.subspan(first)));
    nearest.insert(nearest.end(), lanes.begin(), lanes.end());
  }
  return nearest;
}

size_t DenseBuilder::start_training() {
  for (const std::vector<uint16_t>& rows : visible_rows_) {
    row_count_sums_.push_back(layout_->row_count += rows.size());
  }
  const size_t cluster_count =
      std::min(kMaxClusterCount, divide_rounding_up(layout_->row_count, cluster_row_count_));
  if (cluster_count == 0) {
    return 0;
  }
  sample_count_ = std::min(layout_->row_count, cluster_count * kSamplesPerCluster);
  step_row_count_ =
      std::min(kMaxStepRowCount, kStepComparisonCount / cluster_count / kLaneCount * kLaneCount);
  sums_.resize(cluster_count);
  members_.resize(cluster_count);
  update_centroids();
  return start_phase(Phase::kTrain, divide_rounding_up(sample_count_, step_row_count_));
}

void DenseBuilder::train_centroids(size_t step) {
  const size_t first = step * step_row_count_;
  const std::vector<Code> codes = draw_codes(first, std::min(step_row_count_, sample_count_ - first));
  const std::vector<uint32_t> nearest = find_nearest_centroids(codes);
  const MutexLock lock(mutex_);
  for (size_t index = 0; index < codes.size(); ++index) {
    sums_[nearest[index]].add_code(codes[index]);
  }
}

// A centroid without samples restarts at a random row.
void DenseBuilder::update_centroids() {
  std::vector<Code> centroids = draw_codes(sample_count_, sums_.size());
  for (size_t index = 0; index < sums_.size(); ++index) {
    if (const CodeSum sum = std::exchange(sums_[index], {}); !sum.empty()) {
      centroids[index] = sum.compute_mean();
    }
  }
  set_centroids(std::move(centroids));
}

void DenseBuilder::assign_rows(size_t step) {
  const size_t first = step * step_row_count_;
  std::vector<LayoutEntry> entries(std::min(step_row_count_, layout_->row_count - first));
  for (size_t index = 0; index < entries.size(); ++index) {
    entries[index] = get_row(first + index);
  }
  const std::vector<uint32_t> nearest = find_nearest_centroids(gather_codes(entries, segments_));
  const MutexLock lock(mutex_);
  for (size_t index = 0; index < entries.size(); ++index) {
    members_[nearest[index]].push_back(entries[index]);
  }
}

size_t DenseBuilder::start_building() {
  std::vector<Code> centroids;
  size_t tile_count = 0;
  for (size_t index = 0; index < members_.size(); ++index) {
    if (!members_[index].empty()) {
      centroids.push_back(remove_bias(layout_->centroids[index]));
      tile_count += get_tile_count(members_[index].size());
    }
  }
  std::erase_if(members_, [](const std::vector<LayoutEntry>& members) { return members.empty(); });
  set_centroids(std::move(centroids));
  layout_->clusters.resize(members_.size());
  layout_->storage = std::make_unique<SketchStorage>(members_.size(), tile_count);
  if (page_pool_) {
    page_pool_->give_pages(layout_->storage->lines.view_bytes());
  }
  return start_phase(Phase::kBuild, members_.size());
}

void DenseBuilder::build_cluster_at(size_t cluster_index) {
  layout_->clusters[cluster_index] =
      build_cluster(std::exchange(members_[cluster_index], {}), segments_, *layout_->storage, kernels_);
}

}  // namespace driftless
