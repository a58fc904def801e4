#include "index/store/term_index.h"

#include <algorithm>
#include <mutex>

namespace driftless {
namespace {

constexpr size_t kRowsPerOffset = 16;
constexpr size_t kMaxRowCount = size_t{1} << 16;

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

void TermIndex::TermEntry::add_row(uint16_t row) {
  if (rows.size() * sizeof(uint16_t) * 8 == kMaxRowCount) {
    RowBitmap dense(kMaxRowCount);
    insert_rows(kMaxRowCount, dense);
    bitmap = std::move(dense);
    rows = std::vector<uint16_t>();
  }
  if (bitmap.is_allocated()) {
    bitmap.insert(row);
  } else if (rows.empty() || rows.back() != row) {
    rows.push_back(row);
  }
}

void TermIndex::TermEntry::insert_rows(size_t row_count, RowBitmap& target) const {
  if (bitmap.is_allocated()) {
    target.unite(bitmap);
  }
  std::for_each(rows.begin(), std::ranges::lower_bound(rows, row_count),
                [&](uint16_t row) { target.insert(row); });
}

void TermIndex::add_row(uint16_t row, std::span<const Term> terms) {
  const std::unique_lock lock(mutex_);
  if (row % kRowsPerOffset == 0) {
    row_term_offsets_.push_back(row_terms_.size());
  }
  append_varint(row_terms_, terms.size());
  for (const Term& term : terms) {
    const auto [position, inserted] = entry_indexes_[term.field].try_emplace(term.value, entries_.size());
    if (inserted) {
      entries_.push_back({term});
    }
    entries_[position->second].add_row(row);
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
  DRIFTLESS_CHECK(!filter.conditions.empty());
  RowBitmap accepted;
  for (const Condition& condition : filter.conditions) {
    RowBitmap matching = find_matching_rows(condition, row_count);
    if (condition.negated) {
      matching.invert();
    }
    if (accepted.is_allocated()) {
      matching.intersect(accepted);
    }
    accepted = std::move(matching);
  }
  return accepted;
}

RowBitmap TermIndex::find_matching_rows(const Condition& condition, size_t row_count) const {
  RowBitmap matching(row_count);
  const auto field = entry_indexes_.find(condition.field);
  if (field == entry_indexes_.end()) {
    return matching;
  }
  if (condition.range) {
    for (const auto& [value, entry_index] : field->second) {
      if (condition.matches_value(value)) {
        entries_[entry_index].insert_rows(row_count, matching);
      }
    }
    return matching;
  }
  for (const std::string& value : condition.values) {
    if (const auto position = field->second.find(value); position != field->second.end()) {
      entries_[position->second].insert_rows(row_count, matching);
    }
  }
  return matching;
}

}  // namespace driftless
