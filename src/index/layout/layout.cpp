#include "index/layout/layout.h"

#include <cmath>

namespace driftless {
namespace {

// A layout is rebuilt when fewer of its rows are left.
constexpr double kMinLiveShare = 0.75;

}  // namespace

std::vector<SegmentView> Layout::cover_positions(std::span<const SegmentView> segments, PositionRange range) {
  positions = range;
  initial_live_estimate = estimate_live_rows(segments, range);
  std::vector<SegmentView> covered;
  for (const SegmentView& view : segments) {
    if (find_row(view, range.begin) < find_row(view, range.end)) {
      covered.push_back(view);
      segment_numbers.push_back(view.segment->get_number());
    }
  }
  DRIFTLESS_CHECK(covered.size() <= LayoutEntry::kMaxSegmentCount);
  return covered;
}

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

}  // namespace driftless
