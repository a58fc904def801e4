// Finds all rows of a segment that a filter accepts, in steps of bounded length.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "index/attributes/attribute_index.h"

namespace driftless {

// Returns the cost of finding the condition's attributes in one table.
WorkCost estimate_lookup_cost(const Condition& condition);

// Not thread-safe. The arguments must outlive it.
class FilterEvaluation {
 public:
  // row_count is that of the SegmentView that holds index. The result may lack the rows before first_row.
  FilterEvaluation(const Filter& filter, const AttributeIndex& index, uint32_t row_count,
                   uint32_t first_row = 0);

  bool is_finished() const { return next_row_ == row_count_; }
  // Looks up or applies one condition in one table, or tests one run of buffered rows. Requires
  // !is_finished().
  void run_step(WorkCost& cost);

  // These require is_finished(). They include deleted rows.
  size_t get_accepted_row_count() const { return accepted_row_count_; }
  RowBitmap take_accepted_rows();

 private:
  struct PendingCondition {
    const Condition* condition = nullptr;
    std::optional<OrdinalRange> attribute_indexes;  // In attributes_. Set by the lookup, like posting_count.
    size_t posting_count = SIZE_MAX;
  };

  // These return false if no row of the table can be accepted.
  bool prepare_next_condition(const AttributeTable& table, WorkCost& cost);
  bool apply_next_condition(const AttributeTable& table, WorkCost& cost);
  void look_up_attributes(const AttributeTable& table, PendingCondition& pending, WorkCost& cost);
  void insert_postings(const AttributeTable& table, const PendingCondition& pending, RowBitmap& runs,
                       WorkCost& cost) const;
  // Applies the condition through the forward index, unless its postings are cheaper.
  bool try_test_ordinals(const AttributeTable& table, const PendingCondition& pending, WorkCost& cost);
  std::span<const AttributeRange> get_attributes(const PendingCondition& pending) const {
    return std::span(attributes_)
        .subspan(pending.attribute_indexes->begin, pending.attribute_indexes->get_size());
  }
  void finish_table(const AttributeIndex::Part& part, bool has_rows);
  RowBitmap& get_accepted_rows();

  const Filter& filter_;
  const AttributeIndex& index_;
  const uint32_t row_count_;
  uint32_t next_row_ = 0;  // The result is complete below this row.
  std::optional<RowBitmap> accepted_rows_;
  size_t accepted_row_count_ = 0;

  // The state of the current table.
  size_t part_index_ = 0;
  absl::InlinedVector<PendingCondition, 4> conditions_;  // Once complete, in the order of application.
  std::vector<AttributeRange> attributes_;
  size_t applied_count_ = 0;
  RowBitmap remaining_runs_;
  size_t remaining_run_count_ = 0;
};

}  // namespace driftless
