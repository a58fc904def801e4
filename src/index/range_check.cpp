#include "index/range_check.h"

#include "index/attributes/filter_evaluation.h"
#include "index/store/segment.h"
#include "query/undecided_values.h"

namespace driftless {
namespace {

// The result includes deleted rows. Returns nothing instead of an empty bitmap.
std::optional<RowBitmap> find_rows(const Filter& filter, const SegmentView& view, WorkCost& cost) {
  FilterEvaluation evaluation(filter, *view.attributes, view.row_count);
  while (!evaluation.is_finished()) {
    evaluation.run_step(cost);
  }
  return evaluation.get_accepted_row_count() == 0 ? std::nullopt
                                                  : std::optional(evaluation.take_accepted_rows());
}

Status check_segment(const Filter& filter, const Condition& condition, const SegmentView& view,
                     WorkCost& cost) {
  const Condition is_undecided{condition.fields, condition.undecided_intervals};
  if (!find_rows({{is_undecided}}, view, cost)) {
    return {};
  }
  Status status;
  if (const std::optional<RowBitmap> rows =
          find_rows(select_undecided_passages(filter, condition), view, cost)) {
    rows->visit_rows([&](uint32_t row) {
      if (status && is_row_visible(view, row)) {
        status = check_condition_is_decided(condition, view.segment->get_id(row).format(),
                                            view.attributes->get_attributes(row));
      }
    });
  }
  return status;
}

}  // namespace

Status check_ranges_are_decided(const Filter& filter, std::span<const SegmentView* const> segments,
                                WorkCost& cost) {
  for (const Condition& condition : filter.conditions) {
    if (condition.undecided_intervals.empty()) {
      continue;
    }
    // The summary knows a field by its exact name, and a folded operator covers several.
    const bool has_one_field = condition.fields.end == condition.fields.begin + '\0';
    const uint64_t field_hash = hash_bytes(condition.fields.begin);
    AttributeTypeSummary::TypeMask undecided_types = 0;
    for (const AttributeInterval& interval : condition.undecided_intervals) {
      for (char type = interval.begin.front(); type <= interval.end.front(); ++type) {
        undecided_types |= AttributeTypeSummary::get_type_bit(type);
      }
    }
    for (const SegmentView* view : segments) {
      if (!has_one_field ||
          (view->attributes->get_type_summary().get_types(field_hash) & undecided_types) != 0 ||
          view->attributes->get_first_buffered_row() < view->row_count) {
        DRIFTLESS_RETURN_IF_ERROR(check_segment(filter, condition, *view, cost));
      }
    }
  }
  return {};
}

}  // namespace driftless
