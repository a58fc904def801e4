#include "index/terms/filter_evaluation.h"

namespace driftless {
namespace {

constexpr WorkCost kLookupCost{1000};  // The first binary search in a table, which misses the cache.
constexpr WorkCost kIntervalCost{100};
constexpr WorkCost kPostingCost{1};
constexpr WorkCost kRowTestCost{200};
constexpr size_t kBitmapRowsPerNanosecond = 64;

}  // namespace

FilterEvaluation::FilterEvaluation(const Filter& filter, const TermIndex& index, uint32_t row_count)
    : filter_(filter), index_(index), row_count_(row_count) {
  if (filter.conditions.empty()) {
    accepted_rows_.emplace(row_count, /*is_full=*/true);
    accepted_row_count_ = next_row_ = row_count;
  }
}

void FilterEvaluation::run_step(WorkCost& cost) {
  if (next_row_ >= index_.get_first_buffered_row()) {
    const uint32_t end_row = index_.find_buffered_run_end(next_row_, row_count_);
    if (index_.matches_filter(filter_, next_row_, cost)) {
      get_accepted_rows().insert_range(next_row_, end_row);
      accepted_row_count_ += end_row - next_row_;
    }
    next_row_ = end_row;
    return;
  }
  const TermIndex::Part& part = index_.get_parts()[part_index_];
  const bool has_rows = !part.table->is_damaged() && (conditions_.size() < filter_.conditions.size()
                                                          ? prepare_next_condition(*part.table, cost)
                                                          : apply_next_condition(*part.table, cost));
  if (!has_rows || applied_count_ == filter_.conditions.size()) {
    finish_table(part, has_rows);
  }
}

void FilterEvaluation::look_up_terms(const TermTable& table, PendingCondition& pending, WorkCost& cost) {
  pending.terms = table.find_terms(*pending.condition);
  for (const OrdinalRange terms : *pending.terms) {
    pending.posting_count += table.count_postings(terms);
  }
  cost += kLookupCost + kIntervalCost * pending.condition->intervals.size();
}

// The rarest positive condition is applied first. Negated ones come last, when they may need no lookup.
bool FilterEvaluation::prepare_next_condition(const TermTable& table, WorkCost& cost) {
  PendingCondition& pending =
      conditions_.emplace_back(PendingCondition{&filter_.conditions[conditions_.size()]});
  if (!pending.condition->negated) {
    look_up_terms(table, pending, cost);
    if (pending.posting_count == 0) {
      return false;
    }
  }
  if (conditions_.size() == filter_.conditions.size()) {
    std::ranges::sort(conditions_, {}, [](const PendingCondition& other) {
      return std::pair(other.condition->negated, other.posting_count);
    });
  }
  return true;
}

bool FilterEvaluation::apply_next_condition(const TermTable& table, WorkCost& cost) {
  if (applied_count_ == 0) {
    remaining_run_count_ = table.get_runs().get_run_count();
    remaining_runs_ = RowBitmap(remaining_run_count_, /*is_full=*/true);
  }
  PendingCondition& pending = conditions_[applied_count_++];
  const Condition& condition = *pending.condition;
  const auto test_cost = kRowTestCost * remaining_run_count_;
  if (!pending.terms && test_cost > kLookupCost + kIntervalCost * condition.intervals.size()) {
    look_up_terms(table, pending, cost);
  }
  if (pending.terms && test_cost > kPostingCost * pending.posting_count) {
    RowBitmap matching_runs(table.get_runs().get_run_count());
    for (const OrdinalRange terms : *pending.terms) {
      table.insert_runs(terms, matching_runs);
    }
    remaining_runs_.intersect(matching_runs, condition.negated);
    cost += kPostingCost * pending.posting_count;
  } else {
    remaining_runs_.visit_rows([&](uint32_t run) {
      if (!table.satisfies_condition(condition, run)) {
        remaining_runs_.erase(run);
      }
    });
    cost += test_cost;
  }
  cost += WorkCost(table.get_runs().get_run_count() / kBitmapRowsPerNanosecond);
  remaining_run_count_ = remaining_runs_.count_rows();
  return remaining_run_count_ > 0;
}

void FilterEvaluation::finish_table(const TermIndex::Part& part, bool has_rows) {
  if (has_rows) {
    RowBitmap rows = part.table->get_runs().expand_runs(std::exchange(remaining_runs_, {}));
    accepted_row_count_ += rows.count_rows();
    if (part.table->get_row_count() == row_count_) {
      accepted_rows_ = std::move(rows);
    } else {
      get_accepted_rows().insert_shifted(rows, part.first_row);
    }
  }
  next_row_ += part.table->get_row_count();
  ++part_index_;
  conditions_.clear();
  applied_count_ = 0;
}

RowBitmap& FilterEvaluation::get_accepted_rows() {
  return accepted_rows_ ? *accepted_rows_ : accepted_rows_.emplace(row_count_);
}

RowBitmap FilterEvaluation::take_accepted_rows() {
  return std::move(get_accepted_rows());
}

}  // namespace driftless
