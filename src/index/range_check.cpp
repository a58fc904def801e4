#include "index/range_check.h"

#include <algorithm>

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

// Finds the rows for which one condition of a filter is undecided.
class UndecidedRows {
 public:
  // The arguments must outlive it.
  UndecidedRows(const Filter& filter, const Condition& condition) : filter_(filter), condition_(condition) {}

  Status check_segment(const SegmentView& view, WorkCost& cost) {
    if (!selection_) {
      selection_ = create_selection();
    }
    Status status;
    if (const std::optional<RowBitmap> rows = find_rows(*selection_, view, cost)) {
      rows->visit_rows([&](uint32_t row) {
        if (status && is_row_visible(view, row)) {
          status = check_condition_is_decided(condition_, view.segment->get_id(row).format(),
                                              view.attributes->get_attributes(row));
        }
      });
    }
    return status;
  }

 private:
  // An evaluation ends at the first condition without a value in a table. That usually is the undecided one,
  // which therefore comes first, unless a bound that may be a date has given it many intervals.
  Filter create_selection() const {
    constexpr size_t kMaxCheapIntervalCount = 16;
    Filter selection = select_undecided_passages(filter_, condition_);
    std::vector<Condition>& conditions = selection.conditions;
    const auto undecided =
        std::ranges::find(conditions, Condition{condition_.fields, condition_.undecided_intervals});
    std::rotate(conditions.begin(), undecided, undecided + 1);
    std::ranges::stable_partition(conditions, [](const Condition& condition) {
      return condition.intervals.size() <= kMaxCheapIntervalCount;
    });
    return selection;
  }

  const Filter& filter_;
  const Condition& condition_;
  std::optional<Filter> selection_;
};

// Tells from a summary whether rows may have a value that a condition cannot decide.
class UndecidedTypes {
 public:
  explicit UndecidedTypes(const Condition& condition)
      : has_one_field_(condition.fields.end == condition.fields.begin + '\0'),
        field_hash_(hash_bytes(condition.fields.begin)) {
    for (const AttributeInterval& interval : condition.undecided_intervals) {
      for (char type = interval.begin.front(); type <= interval.end.front(); ++type) {
        types_ |= AttributeTypeSummary::get_type_bit(type);
      }
    }
  }

  // The summary knows a field by its exact name, and a folded operator covers several.
  bool may_occur_in(const AttributeTypeSummary& summary) const {
    return !has_one_field_ || (summary.get_types(field_hash_) & types_) != 0;
  }
  bool may_occur_in(const SegmentView& view) const {
    return may_occur_in(view.attributes->get_type_summary()) ||
           view.attributes->get_first_buffered_row() < view.row_count;
  }

 private:
  bool has_one_field_;
  uint64_t field_hash_;
  AttributeTypeSummary::TypeMask types_ = 0;
};

Status check_snapshot(UndecidedRows& rows, const UndecidedTypes& types, const IndexSnapshot& snapshot,
                      WorkCost& cost) {
  if (const auto& [table_types, buffered_segments] = snapshot.get_attribute_types();
      !types.may_occur_in(table_types)) {
    for (const uint32_t index : buffered_segments) {
      DRIFTLESS_RETURN_IF_ERROR(rows.check_segment(snapshot.get_segments()[index], cost));
    }
    return {};
  }
  for (const SegmentView& view : snapshot.get_segments()) {
    DRIFTLESS_RETURN_IF_ERROR(types.may_occur_in(view) ? rows.check_segment(view, cost) : Status());
  }
  return {};
}

}  // namespace

Status check_ranges_are_decided(const Filter& filter, const SegmentView& view, WorkCost& cost) {
  for (const Condition& condition : filter.conditions) {
    if (!condition.undecided_intervals.empty() && UndecidedTypes(condition).may_occur_in(view)) {
      DRIFTLESS_RETURN_IF_ERROR(UndecidedRows(filter, condition).check_segment(view, cost));
    }
  }
  return {};
}

Status check_ranges_are_decided(const Filter& filter, std::span<const IndexSnapshotPointer> snapshots,
                                WorkCost& cost) {
  for (const Condition& condition : filter.conditions) {
    if (condition.undecided_intervals.empty()) {
      continue;
    }
    const UndecidedTypes types(condition);
    UndecidedRows rows(filter, condition);
    for (const IndexSnapshotPointer& snapshot : snapshots) {
      DRIFTLESS_RETURN_IF_ERROR(check_snapshot(rows, types, *snapshot, cost));
    }
  }
  return {};
}

}  // namespace driftless
