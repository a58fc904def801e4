#include "index/dense/layout/dense_planner.h"

namespace driftless {
namespace {

// A new layout absorbs the one before it, unless that is this many times larger.
constexpr double kSizeRatio = 8;

}  // namespace

double count_due_rows(std::span<const SegmentView> segments, RowPosition covered_end,
                      const ShardIndexOptions& options) {
  const double row_count = estimate_live_rows(segments, {covered_end, UINT64_MAX});
  const bool is_due =
      estimate_live_rows(segments, {0, UINT64_MAX}) >= static_cast<double>(options.min_pruned_row_count) &&
      row_count >= static_cast<double>(options.min_layout_row_count);
  return is_due ? row_count : 0;
}

std::optional<PositionRange> plan_dense_layout(std::span<const SegmentView> segments,
                                               std::span<const LayoutPointer> layouts,
                                               const ShardIndexOptions& options) {
  for (const LayoutPointer& layout : layouts) {
    if (is_layout_depleted(segments, *layout)) {
      return layout->positions;
    }
  }

  PositionRange positions{layouts.empty() ? 0 : layouts.back()->positions.end};
  positions.end = get_end_position(segments);
  double row_count = count_due_rows(segments, positions.begin, options);
  if (row_count == 0) {
    return std::nullopt;
  }
  const auto max_row_count = static_cast<double>(options.max_layout_row_count);
  if (row_count > max_row_count) {
    return PositionRange{positions.begin, find_split_position(segments, positions, max_row_count)};
  }
  for (auto layout = layouts.rbegin(); layout != layouts.rend(); ++layout) {
    const double older_row_count = estimate_live_rows(segments, (*layout)->positions);
    if (older_row_count > kSizeRatio * row_count || older_row_count + row_count > max_row_count) {
      break;
    }
    row_count += older_row_count;
    positions.begin = (*layout)->positions.begin;
  }
  return positions;
}

}  // namespace driftless
