#include "index/range_check.h"

#include "index/store/segment.h"
#include "index/terms/filter_evaluation.h"

namespace driftless {
namespace {

// The result includes deleted rows. Returns nothing instead of an empty bitmap.
std::optional<RowBitmap> find_rows(const Filter& filter, const SegmentView& view, WorkCost& cost) {
  FilterEvaluation evaluation(filter, *view.terms, view.row_count);
  while (!evaluation.is_finished()) {
    evaluation.run_step(cost);
  }
  return evaluation.get_accepted_row_count() == 0 ? std::nullopt
                                                  : std::optional(evaluation.take_accepted_rows());
}

}  // namespace

Status check_ranges_are_decided(const Filter& filter, const SegmentView& view, WorkCost& cost) {
  Status status;
  for (const Condition& range : filter.conditions) {
    if (range.undecided_intervals.empty()) {
      continue;
    }
    const Condition is_undecided{range.fields, range.undecided_intervals};
    if (!find_rows({{is_undecided}}, view, cost)) {
      continue;
    }
    Filter candidates = accept_undecided_terms(filter);
    candidates.conditions.push_back(is_undecided);
    if (const std::optional<RowBitmap> rows = find_rows(candidates, view, cost)) {
      rows->visit_rows([&](uint32_t row) {
        if (status && is_row_visible(view, row)) {
          status = check_range_is_decided(range, view.segment->get_id(row), view.terms->get_terms(row));
        }
      });
      DRIFTLESS_RETURN_IF_ERROR(status);
    }
  }
  return status;
}

}  // namespace driftless
