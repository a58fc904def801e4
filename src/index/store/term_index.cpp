#include "index/store/term_index.h"

#include <algorithm>
#include <mutex>

namespace driftless {
namespace {

constexpr size_t kRowsPerOffset = 16;

void append_varint(std::vector<uint8_t>& bytes, uint32_t value) {
  for (; value >= 0x80; value >>= 7) {
    bytes.push_back(value | 0x80);
  }
  bytes.push_back(value);
}

uint32_t read_varint(const uint8_t*& cursor) {
  uint32_t value = 0;
  for (int shift = 0;; shift += 7) {
    const uint32_t byte = *cursor++;
    value |= (byte & 0x7F) << shift;
    if (byte < 0x80) {
      return value;
    }
  }
}

}  // namespace

void TermIndex::add_row(uint16_t row, std::span<const Term> terms) {
  const std::unique_lock lock(mutex_);
  if (row % kRowsPerOffset == 0) {
    row_term_offsets_.push_back(row_terms_.size());
  }
  append_varint(row_terms_, terms.size());
  for (const Term& term : terms) {
    const auto [position, inserted] = entry_indexes_[term.field].try_emplace(term.value, entries_.size());
    if (inserted) {
      entries_.push_back({term, {}});
    }
    std::vector<uint16_t>& rows = entries_[position->second].rows;
    if (rows.empty() || rows.back() != row) {
      rows.push_back(row);
    }
    append_varint(row_terms_, position->second);
  }
}

std::vector<Term> TermIndex::get_terms(size_t row) const {
  const std::shared_lock lock(mutex_);
  const uint8_t* cursor = &row_terms_[row_term_offsets_[row / kRowsPerOffset]];
  for (size_t skipped = 0; skipped < row % kRowsPerOffset; ++skipped) {
    for (uint32_t remaining = read_varint(cursor); remaining > 0; --remaining) {
      read_varint(cursor);
    }
  }
  std::vector<Term> terms(read_varint(cursor));
  for (Term& term : terms) {
    term = entries_[read_varint(cursor)].term;
  }
  return terms;
}

RowBitmap TermIndex::evaluate_filter(const Filter& filter, size_t row_count) const {
  const std::shared_lock lock(mutex_);
  RowBitmap accepted(row_count, true);
  for (const Condition& condition : filter.conditions) {
    accepted.intersect(find_matching_rows(condition, row_count), condition.negated);
  }
  return accepted;
}

RowBitmap TermIndex::find_matching_rows(const Condition& condition, size_t row_count) const {
  RowBitmap matching(row_count, false);
  const auto field = entry_indexes_.find(condition.field);
  if (field == entry_indexes_.end()) {
    return matching;
  }
  const auto insert_rows = [&](uint32_t entry_index) {
    const std::vector<uint16_t>& rows = entries_[entry_index].rows;
    std::for_each(rows.begin(), std::ranges::lower_bound(rows, row_count),
                  [&](uint16_t row) { matching.insert(row); });
  };
  if (condition.range) {
    for (const auto& [value, entry_index] : field->second) {
      if (condition.matches_value(value)) {
        insert_rows(entry_index);
      }
    }
    return matching;
  }
  for (const std::string& value : condition.values) {
    if (const auto position = field->second.find(value); position != field->second.end()) {
      insert_rows(position->second);
    }
  }
  return matching;
}

}  // namespace driftless
