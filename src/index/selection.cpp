#include "index/selection.h"

#include <algorithm>

#include "index/range_check.h"
#include "index/store/segment.h"
#include "index/terms/filter_evaluation.h"

namespace driftless {
namespace {

// From this many matches in a segment on, a page is read in ID order. Comparing all matches for each page
// would make a whole listing quadratic.
constexpr size_t kMinOrderedRowCount = 256;

// The result includes deleted rows.
Result<RowBitmap> evaluate_filter(const SegmentView& view, const Filter& filter, TimePoint deadline) {
  WorkCost cost{};
  DRIFTLESS_RETURN_IF_ERROR(check_ranges_are_decided(filter, view, cost));
  FilterEvaluation evaluation(filter, *view.terms, view.row_count);
  while (!evaluation.is_finished()) {
    if (Clock::now() > deadline) {
      return make_error(ErrorCode::kTimeout, "the deadline passed while a filter was evaluated");
    }
    evaluation.run_step(cost);
  }
  return evaluation.take_accepted_rows();
}

// Keeps the `limit` smallest rows in the max-heap. Returns false if row is not among them.
bool offer_row(std::vector<SelectedRow>& heap, size_t limit, const SelectedRow& row) {
  if (heap.size() == limit) {
    if (heap.front() < row) {
      return false;
    }
    std::ranges::pop_heap(heap);
    heap.pop_back();
  }
  heap.push_back(row);
  std::ranges::push_heap(heap);
  return true;
}

}  // namespace

Result<SegmentRows> select_rows(const IndexSnapshot& snapshot, const Filter& filter, TimePoint deadline) {
  SegmentRows rows;
  for (const SegmentView& view : snapshot.get_segments()) {
    Result<RowBitmap> segment_rows = evaluate_filter(view, filter, deadline);
    DRIFTLESS_RETURN_IF_ERROR(segment_rows);
    rows.push_back(std::move(*segment_rows));
  }
  return rows;
}

uint64_t count_visible_rows(const IndexSnapshot& snapshot, const SegmentRows& rows) {
  uint64_t row_count = 0;
  for (size_t index = 0; const SegmentView& view : snapshot.get_segments()) {
    const RowBitmap& segment_rows = rows[index++];
    if (view.deletion_count == 0) {
      row_count += segment_rows.count_rows();
    } else {
      segment_rows.visit_rows([&](uint32_t row) { row_count += is_row_visible(view, row) ? 1 : 0; });
    }
  }
  return row_count;
}

std::vector<SelectedRow> list_visible_rows(const IndexSnapshot& snapshot, const SegmentRows& rows,
                                           std::string_view after_id, size_t limit) {
  std::vector<SelectedRow> heap;
  for (size_t index = 0; const SegmentView& view : snapshot.get_segments()) {
    const RowBitmap& segment_rows = rows[index++];
    const Segment& segment = *view.segment;
    const auto get_id = [&](uint32_t row) { return segment.get_id(row); };
    const auto offer_if_visible = [&](uint32_t row) {
      return !is_row_visible(view, row) || offer_row(heap, limit, {get_id(row), {&segment, row}});
    };
    size_t ordered_count = 0;
    if (!after_id.empty() && segment_rows.count_rows() >= kMinOrderedRowCount) {
      const auto ordered_rows = segment.get_rows_by_id(view.row_count);
      ordered_count = ordered_rows->size();
      for (auto row = std::ranges::upper_bound(*ordered_rows, after_id, {}, get_id);
           row != ordered_rows->end(); ++row) {
        if (*row < view.row_count && segment_rows.contains(*row) && !offer_if_visible(*row)) {
          break;
        }
      }
    }
    if (ordered_count < view.row_count) {
      segment_rows.visit_rows([&](uint32_t row) {
        return row >= ordered_count && get_id(row) > after_id && offer_if_visible(row);
      });
    }
  }
  std::ranges::sort_heap(heap);
  return heap;
}

}  // namespace driftless
