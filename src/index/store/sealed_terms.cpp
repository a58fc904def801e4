#include "index/store/sealed_terms.h"

#include <algorithm>
#include <numeric>

#include "common/types.h"

namespace driftless {

void SealedTerms::add_term(const Term& term, std::span<const uint16_t> rows, const RowBitmap& dense_rows) {
  const auto term_index = static_cast<uint32_t>(value_offsets_.size() - 1);
  if (field_indexes_.try_emplace(term.field, fields_.size()).second) {
    fields_.push_back({.name = term.field, .begin_term_index = term_index});
  }
  fields_.back().end_term_index = term_index + 1;
  values_ += term.value;
  value_offsets_.push_back(values_.size());
  rows_.insert(rows_.end(), rows.begin(), rows.end());
  row_offsets_.push_back(rows_.size());
  if (rows.empty()) {
    dense_rows_[term_index] = dense_rows;
  }
}

void SealedTerms::finish() {
  fields_.shrink_to_fit();
  values_.shrink_to_fit();
  value_offsets_.shrink_to_fit();
  rows_.shrink_to_fit();
  row_offsets_.shrink_to_fit();
}

std::string_view SealedTerms::get_value(uint32_t term_index) const {
  return {values_.data() + value_offsets_[term_index], values_.data() + value_offsets_[term_index + 1]};
}

Term SealedTerms::get_term(uint32_t term_index) const {
  const Field& field = *std::ranges::upper_bound(fields_, term_index, {}, &Field::end_term_index);
  return {field.name, std::string(get_value(term_index))};
}

void SealedTerms::invert_rows() const {
  const auto visit_pairs = [this](auto visit) {
    for (uint32_t term_index = 0; term_index + 1 < row_offsets_.size(); ++term_index) {
      for (uint32_t offset = row_offsets_[term_index]; offset < row_offsets_[term_index + 1]; ++offset) {
        visit(rows_[offset], term_index);
      }
    }
    for (const auto& [term_index, bitmap] : dense_rows_) {
      bitmap.visit_rows(kMaxRowCount, [&, index = term_index](size_t row) { visit(row, index); });
    }
  };
  row_term_offsets_.resize(kMaxRowCount + 1);
  visit_pairs([this](size_t row, uint32_t /*term_index*/) { ++row_term_offsets_[row]; });
  // Each offset starts at the end of its row, and moves to the beginning as the row is filled.
  std::partial_sum(row_term_offsets_.begin(), row_term_offsets_.end(), row_term_offsets_.begin());
  row_term_indexes_.resize(row_term_offsets_.back());
  visit_pairs(
      [this](size_t row, uint32_t term_index) { row_term_indexes_[--row_term_offsets_[row]] = term_index; });
}

std::vector<FieldTerms> SealedTerms::get_terms(size_t row) const {
  std::call_once(inversion_flag_, &SealedTerms::invert_rows, this);
  std::vector<FieldTerms> terms;
  for (uint32_t offset = row_term_offsets_[row]; offset < row_term_offsets_[row + 1]; ++offset) {
    const Term term = get_term(row_term_indexes_[offset]);
    terms.push_back({term.field, {term.value}});
  }
  return terms;
}

void SealedTerms::insert_rows(uint32_t term_index, size_t row_count, RowBitmap& target) const {
  const uint32_t begin = row_offsets_[term_index];
  const uint32_t end = row_offsets_[term_index + 1];
  if (begin == end) {
    target.unite(dense_rows_.at(term_index));
  }
  for (uint32_t offset = begin; offset < end && rows_[offset] < row_count; ++offset) {
    target.insert(rows_[offset]);
  }
}

void SealedTerms::insert_matching_rows(const Condition& condition, size_t row_count,
                                       RowBitmap& target) const {
  // An offset's position in value_offsets_ is its term's index.
  const auto get_index = [this](const uint32_t& offset) {
    return static_cast<uint32_t>(&offset - value_offsets_.data());
  };
  const auto read_value = [&](const uint32_t& offset) { return get_value(get_index(offset)); };
  for (const Field& field : fields_) {
    if (!condition.fields.contains(field.name)) {
      continue;
    }
    const std::span offsets(value_offsets_.data() + field.begin_term_index,
                            value_offsets_.data() + field.end_term_index);
    for (const TermInterval& interval : condition.intervals) {
      for (auto found = std::ranges::lower_bound(offsets, std::string_view(interval.begin), {}, read_value);
           found != offsets.end() && read_value(*found) < interval.end; ++found) {
        insert_rows(get_index(*found), row_count, target);
      }
    }
  }
}

}  // namespace driftless
