#include "index/layout/layout_planner.h"

#include <cmath>

namespace driftless {
namespace {

// A new layout absorbs the one before it, unless that is this many times larger.
constexpr double kSizeRatio = 8;
// A layout is rebuilt when fewer of its rows are left.
constexpr double kMinLiveShare = 0.75;

// Returns the end of the first of the fewest equal parts of `positions` that fit max_row_count.
RowPosition find_split_position(std::span<const SegmentView> segments, PositionRange positions,
                                double max_row_count) {
  const double row_count = estimate_live_rows(segments, positions);
  double remaining = row_count / std::ceil(row_count / max_row_count);
  for (const SegmentView& view : segments) {
    remaining -= estimate_live_rows({&view, 1}, positions);
    if (remaining <= 0) {
      return view.segment->get_position(view.row_count);
    }
  }
  return positions.end;
}

}  // namespace

double estimate_live_rows(std::span<const SegmentView> segments, PositionRange positions) {
  double estimate = 0;
  for (const SegmentView& view : segments) {
    if (const double row_count = find_row(view, positions.end) - find_row(view, positions.begin);
        row_count > 0) {
      estimate += row_count * (view.row_count - view.deletion_count) / view.row_count;
    }
  }
  return estimate;
}

RowPosition get_end_position(std::span<const SegmentView> segments) {
  return segments.empty() ? 0 : segments.back().segment->get_position(segments.back().row_count);
}

bool is_layout_depleted(std::span<const SegmentView> segments, const Layout& layout) {
  return estimate_live_rows(segments, layout.positions) < kMinLiveShare * layout.initial_live_estimate;
}

std::optional<PositionRange> plan_layout(std::span<const SegmentView> segments,
                                         std::span<const LayoutPointer> layouts,
                                         const ShardIndexOptions& options) {
  for (const LayoutPointer& layout : layouts) {
    if (is_layout_depleted(segments, *layout)) {
      return layout->positions;
    }
  }

  PositionRange positions{layouts.empty() ? 0 : layouts.back()->positions.end};
  positions.end = get_end_position(segments);
  if (positions.end <= positions.begin) {
    return std::nullopt;
  }
  if (estimate_live_rows(segments, {0, positions.end}) < static_cast<double>(options.min_pruned_row_count)) {
    return std::nullopt;
  }
  double row_count = estimate_live_rows(segments, positions);
  const auto max_row_count = static_cast<double>(options.max_layout_row_count);
  if (row_count < static_cast<double>(options.min_layout_row_count)) {
    return std::nullopt;
  }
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
