// Finds all rows of a segment that a filter accepts, in steps of bounded length.
#pragma once

#include <vector>

#include "index/terms/term_index.h"

namespace driftless {

// Not thread-safe. The arguments must outlive it.
class FilterEvaluation {
 public:
  // row_count is that of the SegmentView that holds index.
  FilterEvaluation(const Filter& filter, const TermIndex& index, uint32_t row_count);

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
    std::optional<std::vector<OrdinalRange>> terms;  // Set by the lookup, like posting_count.
    size_t posting_count = 0;
  };

  // These return false if no row of the table can be accepted.
  bool prepare_next_condition(const TermTable& table, WorkCost& cost);
  bool apply_next_condition(const TermTable& table, WorkCost& cost);
  static void look_up_terms(const TermTable& table, PendingCondition& pending, WorkCost& cost);
  void finish_table(const TermIndex::Part& part, bool has_rows);
  RowBitmap& get_accepted_rows();

  const Filter& filter_;
  const TermIndex& index_;
  const uint32_t row_count_;
  uint32_t next_row_ = 0;  // The result is complete below this row.
  std::optional<RowBitmap> accepted_rows_;
  size_t accepted_row_count_ = 0;

  // The state of the current table.
  size_t part_index_ = 0;
  std::vector<PendingCondition> conditions_;  // Once complete, in the order of application.
  size_t applied_count_ = 0;
  RowBitmap remaining_runs_;
  size_t remaining_run_count_ = 0;
};

}  // namespace driftless
