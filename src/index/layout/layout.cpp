#include "index/layout/layout.h"

#include <ranges>

namespace driftless {

std::optional<LayoutEntry> Layout::find_entry(uint64_t segment_number, uint32_t row) const {
  const auto range = std::ranges::partition_point(ranges, [&](const SegmentRange& other) {
    return std::pair(other.segment_number, other.end_row) <= std::pair(segment_number, row);
  });
  if (range == ranges.end() || range->segment_number != segment_number || range->first_row > row) {
    return std::nullopt;
  }
  return LayoutEntry(range - ranges.begin(), row);
}

bool Layout::has_segment(uint64_t segment_number) const {
  return std::ranges::binary_search(ranges, segment_number, {}, &SegmentRange::segment_number);
}

std::vector<const SegmentView*> Layout::match_segments(std::span<const SegmentView> segments) const {
  std::vector<const SegmentView*> views(ranges.size());
  std::ranges::transform(ranges, views.begin(), [&](const SegmentRange& range) {
    return find_segment(segments, range.segment_number);
  });
  return views;
}

bool Layout::has_damaged_rows(RangeViews views) const {
  bool is_found = false;
  visit_damaged_rows(views, [&](LayoutEntry /*row*/) { return !(is_found = true); });
  return is_found;
}

const SegmentView* find_segment(std::span<const SegmentView> segments, uint64_t segment_number) {
  const auto view = std::ranges::lower_bound(segments, segment_number, {}, &SegmentView::segment_number);
  return view != segments.end() && view->segment_number == segment_number ? &*view : nullptr;
}

double estimate_live_rows(std::span<const SegmentView> segments, RowPosition begin, RowPosition end) {
  double estimate = 0;
  for (const SegmentView& view : segments) {
    estimate += estimate_live_rows(view, find_row(view, std::max(begin, end)) - find_row(view, begin));
  }
  return estimate;
}

size_t count_rows_from(std::span<const SegmentView> segments, RowPosition begin) {
  size_t row_count = 0;
  for (const SegmentView& view : std::views::reverse(segments)) {
    if (view.segment_number < begin >> kRowBits) {
      break;
    }
    row_count += view.row_count - find_row(view, begin);
  }
  return row_count;
}

}  // namespace driftless
