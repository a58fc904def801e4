#include "index/layout/layout_set.h"

namespace driftless {
namespace {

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
  const size_t row_count = rows_.get_row_count() + missing_row_count_;
  return std::min(covered_count / static_cast<double>(row_count + 1), kMaxUnfinishedProgress);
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
  if (warm_up_end_) {
    end_warm_up_if_covered();
  }
}

void LayoutSet::end_warm_up_if_covered() {
  const std::vector<SegmentView> segments = rows_.get_views();
  const double row_count = estimate_live_rows(segments, {0, *warm_up_end_});
  const double scanned_count =
      estimate_live_rows(segments, {std::min(*warm_up_end_, get_covered_end()), *warm_up_end_});
  if (row_count < static_cast<double>(limits_.min_row_count) ||
      scanned_count <= limits_.max_uncovered_share * row_count) {
    warm_up_end_.reset();
  }
}

std::vector<LayoutPointer> LayoutSet::drop_layouts(size_t begin, size_t end) {
  const auto first = layouts_.begin() + static_cast<ptrdiff_t>(begin);
  const auto last = layouts_.begin() + static_cast<ptrdiff_t>(end);
  std::vector<LayoutPointer> dropped(first, last);
  layouts_.erase(first, last);
  return dropped;
}

}  // namespace driftless
