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

Result<uint64_t> count_matching_rows(const IndexSnapshot& snapshot, const Filter& filter,
                                     TimePoint deadline) {
  uint64_t row_count = 0;
  for (const SegmentView& view : snapshot.get_segments()) {
    const Result<RowBitmap> rows = evaluate_filter(view, filter, deadline);
    DRIFTLESS_RETURN_IF_ERROR(rows);
    if (view.deletion_count == 0) {
      row_count += rows->count_rows();
    } else {
      rows->visit_rows([&](uint32_t row) { row_count += is_row_visible(view, row) ? 1 : 0; });
    }
  }
  return row_count;
}

Result<std::vector<SelectedRow>> list_matching_rows(const IndexSnapshot& snapshot, const Filter& filter,
                                                    std::string_view after_id, size_t limit,
                                                    TimePoint deadline) {
  std::vector<SelectedRow> heap;
  for (const SegmentView& view : snapshot.get_segments()) {
    const Result<RowBitmap> rows = evaluate_filter(view, filter, deadline);
    DRIFTLESS_RETURN_IF_ERROR(rows);
    const Segment& segment = *view.segment;
    const auto get_id = [&](uint32_t row) { return segment.get_id(row); };
    const auto offer_if_visible = [&](uint32_t row) {
      return !is_row_visible(view, row) || offer_row(heap, limit, {get_id(row), segment.get_version(row)});
    };
    size_t ordered_count = 0;
    if (!after_id.empty() && rows->count_rows() >= kMinOrderedRowCount) {
      const auto ordered_rows = segment.get_rows_by_id(view.row_count);
      ordered_count = ordered_rows->size();
      for (auto row = std::ranges::upper_bound(*ordered_rows, after_id, {}, get_id);
           row != ordered_rows->end(); ++row) {
        if (*row < view.row_count && rows->contains(*row) && !offer_if_visible(*row)) {
          break;
        }
      }
    }
    if (ordered_count < view.row_count) {
      rows->visit_rows([&](uint32_t row) {
        return row >= ordered_count && get_id(row) > after_id && offer_if_visible(row);
      });
    }
  }
  std::ranges::sort_heap(heap);
  return heap;
}

}  // namespace driftless
