#include "index/layout/layout_set.h"

#include <spdlog/spdlog.h>

#include "index/layout/layout_planner.h"

namespace driftless {
namespace {

constexpr auto kClusterCheckInterval = std::chrono::milliseconds(50);
constexpr double kMaxWarmScannedShare = 0.01;
constexpr double kMaxUnfinishedProgress = 0.999;

}  // namespace

void LayoutSet::set_missing_row_count(size_t row_count) {
  if (std::exchange(missing_row_count_, row_count) > 0 && row_count == 0) {
    warm_up_end_ = get_end_position(rows_.get_views());
    end_warm_up_if_covered();
  }
}

double LayoutSet::get_warm_up_progress() const {
  if (!is_warming_up()) {
    return 1;
  }
  double covered_count = finished_row_count_;
  for (const LayoutPointer& layout : layouts_) {
    covered_count += static_cast<double>(layout->row_count);
  }
  const size_t row_count = rows_.get_row_count() - rows_.count_cleared_rows() + missing_row_count_;
  return std::min(covered_count / static_cast<double>(row_count + 1), kMaxUnfinishedProgress);
}

std::optional<PositionRange> LayoutSet::plan_next_layout() {
  const std::vector<SegmentView> segments = rows_.get_views();
  if (const auto positions = is_warming_up() ? plan_restored_layout(segments) : std::nullopt) {
    return positions;
  }
  if (missing_row_count_ > 0 || rows_.count_cleared_rows() > 0) {
    return std::nullopt;
  }
  const std::optional<PositionRange> positions = plan_layout(segments, layouts_, options_);
  if (!positions) {
    warm_up_end_.reset();
  }
  return positions;
}

// It absorbs no earlier layout, so a restore lays out each row once.
std::optional<PositionRange> LayoutSet::plan_restored_layout(std::span<const SegmentView> segments) const {
  const PositionRange positions{get_covered_end(),
                                std::min(get_end_position(segments), rows_.find_first_cleared_segment())};
  if (positions.end <= positions.begin) {
    return std::nullopt;
  }
  const auto row_count = static_cast<size_t>(estimate_live_rows(segments, positions));
  const bool is_due = missing_row_count_ == 0 ? row_count >= options_.min_pruned_row_count
                                              : row_count >= options_.restored_layout_row_count &&
                                                    missing_row_count_ >= options_.min_pruned_row_count;
  return is_due && row_count <= options_.max_layout_row_count ? std::optional(positions) : std::nullopt;
}

void LayoutSet::record_build_step(const LayoutBuilder::StepResult& step) {
  finished_row_count_ += step.finished_row_count;
  if (step.layout) {
    install_layout(step.layout);
  }
}

// A layout lacks the rows that were deleted before it was started, so only later snapshots may use it.
void LayoutSet::install_layout(const LayoutPointer& layout) {
  const auto get_begin = [](const LayoutPointer& other) { return other->positions.begin; };
  const auto position =
      layouts_.erase(std::ranges::lower_bound(layouts_, layout->positions.begin, {}, get_begin),
                     std::ranges::lower_bound(layouts_, layout->positions.end, {}, get_begin));
  if (layout->row_count > 0) {
    layouts_.insert(position, layout);
  }
  finished_row_count_ = 0;
  if (warm_up_end_) {
    end_warm_up_if_covered();
  }
}

void LayoutSet::end_warm_up_if_covered() {
  const std::vector<SegmentView> segments = rows_.get_views();
  const double row_count = estimate_live_rows(segments, {0, *warm_up_end_});
  const double scanned_count =
      estimate_live_rows(segments, {std::min(*warm_up_end_, get_covered_end()), *warm_up_end_});
  if (row_count < static_cast<double>(options_.min_pruned_row_count) ||
      scanned_count <= kMaxWarmScannedShare * row_count) {
    warm_up_end_.reset();
  }
}

std::vector<LayoutPointer> LayoutSet::drop_layouts(std::vector<LayoutPointer>::iterator first) {
  std::vector<LayoutPointer> dropped(first, layouts_.end());
  layouts_.erase(first, layouts_.end());
  finished_row_count_ = 0;
  return dropped;
}

std::vector<LayoutPointer> LayoutSet::drop_depleted_layouts() {
  const std::vector<SegmentView> segments = rows_.get_views();
  return drop_layouts(std::ranges::find_if(
      layouts_, [&](const LayoutPointer& layout) { return is_layout_depleted(segments, *layout); }));
}

std::vector<LayoutPointer> LayoutSet::drop_next_cluster_if_damaged() {
  const TimePoint now = Clock::now();
  if (now < next_check_time_) {
    return {};
  }
  next_check_time_ = now + kClusterCheckInterval;
  size_t cluster_index = checked_cluster_count_++;
  for (auto layout = layouts_.begin(); layout != layouts_.end(); ++layout) {
    if (cluster_index >= (*layout)->clusters.size()) {
      cluster_index -= (*layout)->clusters.size();
      continue;
    }
    if (const Cluster& cluster = (*layout)->clusters[cluster_index];
        cluster.compute_checksum() == cluster.checksum) {
      return {};
    }
    spdlog::error("the search layout of {} rows is damaged in memory; rebuilding it", (*layout)->row_count);
    return drop_layouts(layout);
  }
  checked_cluster_count_ = 0;
  return {};
}

}  // namespace driftless
