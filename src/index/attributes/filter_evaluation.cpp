#include "index/attributes/filter_evaluation.h"

#include "index/attributes/restricted_runs.h"

namespace driftless {
namespace {

constexpr WorkCost kLookupCost{500};
constexpr WorkCost kIntervalCost{150};
constexpr WorkCost kPostingCost{1};
// Testing one run: per ordinal after a lookup, or by decoding its attribute.
constexpr WorkCost kOrdinalTestCost{10};
constexpr WorkCost kAttributeTestCost{250};
constexpr size_t kBitmapRowsPerNanosecond = 64;

}  // namespace

WorkCost estimate_lookup_cost(const Condition& condition) {
  return condition.restriction ? kRestrictionTableCost
                               : kLookupCost + kIntervalCost * std::ssize(condition.intervals);
}

FilterEvaluation::FilterEvaluation(const Filter& filter, const AttributeIndex& index, uint32_t row_count,
                                   uint32_t first_row)
    : filter_(filter), index_(index), row_count_(row_count) {
  if (filter.conditions.empty()) {
    accepted_rows_.emplace(row_count, /*is_full=*/true);
    accepted_row_count_ = next_row_ = row_count;
  } else {
    index.record_evaluation(row_count);
    const AttributeIndex::Part* part = first_row > 0 ? index.find_part(first_row) : nullptr;
    part_index_ = part != nullptr ? part - index.get_parts().data() : 0;
    next_row_ = part != nullptr ? part->first_row : first_row;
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
  const AttributeIndex::Part& part = index_.get_parts()[part_index_];
  const bool has_rows = !part.table->is_damaged() && (conditions_.size() < filter_.conditions.size()
                                                          ? prepare_next_condition(*part.table, cost)
                                                          : apply_next_condition(*part.table, cost));
  if (!has_rows || applied_count_ == filter_.conditions.size()) {
    finish_table(part, has_rows);
  }
}

void FilterEvaluation::look_up_attributes(const AttributeTable& table, PendingCondition& pending,
                                          WorkCost& cost) {
  const auto first_index = static_cast<uint32_t>(attributes_.size());
  const size_t lookup_count = table.find_attributes(*pending.condition, attributes_);
  pending.attribute_indexes = {first_index, static_cast<uint32_t>(attributes_.size())};
  pending.posting_count = 0;
  for (const AttributeRange& attributes : get_attributes(pending)) {
    pending.posting_count += attributes.postings.get_size();
    table.prefetch_postings(attributes);
  }
  cost += kLookupCost + kIntervalCost * lookup_count;
}

// The rarest positive condition is applied first. Negated ones come last, when they may need no lookup.
bool FilterEvaluation::prepare_next_condition(const AttributeTable& table, WorkCost& cost) {
  PendingCondition& pending =
      conditions_.emplace_back(PendingCondition{&filter_.conditions[conditions_.size()]});
  if (!pending.condition->negated) {
    look_up_attributes(table, pending, cost);
    if (pending.posting_count == 0) {
      return false;
    }
  }
  if (conditions_.size() == filter_.conditions.size()) {
    std::ranges::sort(conditions_, {}, [](const PendingCondition& other) {
      return std::tuple(other.condition->negated, other.condition->restriction != nullptr,
                        other.posting_count);
    });
  }
  return true;
}

bool FilterEvaluation::apply_next_condition(const AttributeTable& table, WorkCost& cost) {
  PendingCondition& pending = conditions_[applied_count_++];
  const Condition& condition = *pending.condition;
  const uint32_t run_count = table.get_runs().get_run_count();
  if (applied_count_ == 1) {
    remaining_run_count_ = run_count;
    remaining_runs_ = RowBitmap(run_count, /*is_full=*/condition.negated);
  }
  if (!pending.attribute_indexes && !condition.restriction &&
      kAttributeTestCost * remaining_run_count_ > estimate_lookup_cost(condition)) {
    look_up_attributes(table, pending, cost);
  }
  if (condition.restriction) {
    retain_admitted_runs(*condition.restriction, table, remaining_runs_, cost);
  } else if (!pending.attribute_indexes) {
    remaining_runs_.retain_rows(
        [&](uint32_t run) { return table.satisfies_condition(condition, run, cost); });
  } else if (applied_count_ == 1 && !condition.negated) {
    insert_postings(table, pending, remaining_runs_, cost);
  } else if (!try_test_ordinals(table, pending, cost)) {
    RowBitmap matching_runs(run_count);
    insert_postings(table, pending, matching_runs, cost);
    remaining_runs_.intersect(matching_runs, condition.negated);
  }
  cost += WorkCost(run_count / kBitmapRowsPerNanosecond);
  remaining_run_count_ = remaining_runs_.count_rows();
  return remaining_run_count_ > 0;
}

void FilterEvaluation::insert_postings(const AttributeTable& table, const PendingCondition& pending,
                                       RowBitmap& runs, WorkCost& cost) const {
  for (const AttributeRange& attributes : get_attributes(pending)) {
    table.insert_runs(attributes, runs);
  }
  cost += kPostingCost * pending.posting_count;
}

bool FilterEvaluation::try_test_ordinals(const AttributeTable& table, const PendingCondition& pending,
                                         WorkCost& cost) {
  const auto cost_per_read = kOrdinalTestCost * remaining_run_count_;
  const auto posting_cost = kPostingCost * pending.posting_count;
  if (cost_per_read + kLookupCost >= posting_cost) {
    return false;
  }
  const RunOrdinals::Reader reader = table.create_reader(*pending.condition);
  if (cost_per_read * reader.count_mean_reads() >= posting_cost) {
    return false;
  }
  const std::span<const AttributeRange> attributes = get_attributes(pending);
  reader.prefetch_runs(remaining_runs_);
  remaining_runs_.retain_rows([&, is_negated = pending.condition->negated](uint32_t run) {
    bool has_match = false;
    reader.visit_ordinals(run, [&](uint32_t ordinal) { has_match |= contains_ordinal(attributes, ordinal); });
    return has_match != is_negated;
  });
  cost += cost_per_read * reader.count_mean_reads();
  return true;
}

void FilterEvaluation::finish_table(const AttributeIndex::Part& part, bool has_rows) {
  const RowRuns& runs = part.table->get_runs();
  if (has_rows && !runs.is_identity()) {
    accepted_row_count_ += runs.expand_runs(remaining_runs_, part.first_row, get_accepted_rows());
  } else if (has_rows) {
    accepted_row_count_ += remaining_run_count_;
    if (runs.get_row_count() == row_count_) {
      accepted_rows_ = std::exchange(remaining_runs_, {});
    } else {
      get_accepted_rows().insert_shifted(remaining_runs_, part.first_row);
    }
  }
  next_row_ += part.table->get_row_count();
  ++part_index_;
  conditions_.clear();
  attributes_.clear();
  applied_count_ = 0;
}

RowBitmap& FilterEvaluation::get_accepted_rows() {
  return accepted_rows_ ? *accepted_rows_ : accepted_rows_.emplace(row_count_);
}

RowBitmap FilterEvaluation::take_accepted_rows() {
  return std::move(get_accepted_rows());
}

}  // namespace driftless
