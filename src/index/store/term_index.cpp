#include "index/store/term_index.h"

#include <algorithm>

#include "common/types.h"

namespace driftless {
namespace {

constexpr size_t kRowsPerOffset = 16;
constexpr size_t kCacheCapacity = 8;
constexpr size_t kMinCachedRowCount = 1024;
constexpr size_t kMaxCachedValueCount = 256;
constexpr size_t kMaxRowCount = SealedTerms::kMaxRowCount;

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

uint32_t TermIndex::find_or_add_entry(const Term& term) {
  Field& field = fields_[term.field];
  const auto [position, inserted] = field.entry_indexes.try_emplace(term.value, entries_.size());
  if (inserted) {
    entries_.push_back({term});
  }
  return position->second;
}

void TermIndex::add_row(uint16_t row, std::span<const FieldTerms> terms) {
  const std::unique_lock lock(mutex_);
  if (row % kRowsPerOffset == 0) {
    row_term_offsets_.push_back(row_terms_.size());
  }
  std::vector<uint32_t> entry_indexes;
  for (const FieldTerms& field : terms) {
    for (const std::string& value : field.terms) {
      entry_indexes.push_back(find_or_add_entry({field.field, value}));
    }
  }
  append_varint(row_terms_, entry_indexes.size());
  for (const uint32_t entry_index : entry_indexes) {
    entries_[entry_index].add_row(row);
    append_varint(row_terms_, entry_index);
  }
}

// Only this thread writes, so it reads without the lock, and searches wait for the exchange alone.
void TermIndex::seal() {
  auto sealed = std::make_unique<SealedTerms>();
  std::vector<std::pair<std::string_view, uint32_t>> values;
  for (const auto& [name, field] : fields_) {
    values.assign(field.entry_indexes.begin(), field.entry_indexes.end());
    std::ranges::sort(values);
    for (const auto& [value, entry_index] : values) {
      const TermEntry& entry = entries_[entry_index];
      sealed->add_term(entry.term, entry.rows, entry.bitmap);
    }
  }
  sealed->finish();

  std::vector<TermEntry> released_entries;
  absl::flat_hash_map<std::string, Field> released_fields;
  const std::unique_lock lock(mutex_);
  sealed_ = std::move(sealed);
  entries_.swap(released_entries);
  fields_.swap(released_fields);
  row_terms_ = std::vector<uint8_t>();
  row_term_offsets_ = std::vector<uint32_t>();
}

std::vector<FieldTerms> TermIndex::get_terms(size_t row) const {
  const std::shared_lock lock(mutex_);
  if (sealed_) {
    return sealed_->get_terms(row);
  }
  const uint8_t* cursor = &row_terms_[row_term_offsets_[row / kRowsPerOffset]];
  for (size_t skipped = 0; skipped < row % kRowsPerOffset; ++skipped) {
    for (uint32_t remaining = read_varint(cursor); remaining > 0; --remaining) {
      read_varint(cursor);
    }
  }
  std::vector<FieldTerms> terms(read_varint(cursor));
  for (FieldTerms& field : terms) {
    const Term& term = entries_[read_varint(cursor)].term;
    field = {term.field, {term.value}};
  }
  return terms;
}

std::shared_ptr<const RowSelection> TermIndex::evaluate_filter(const Filter& filter, size_t row_count) const {
  std::unique_lock lock(cache_mutex_);
  for (const CachedSelection& cached : cache_) {
    if (cached.row_count == row_count && cached.filter == filter) {
      return cached.selection;
    }
  }
  lock.unlock();
  auto selection = std::make_shared<RowSelection>(RowSelection{find_accepted_rows(filter, row_count)});
  selection->row_count = selection->bitmap.count_rows();
  size_t value_count = 0;
  for (const Condition& condition : filter.conditions) {
    value_count += std::max<size_t>(1, condition.intervals.size());
  }
  if (selection->row_count >= kMinCachedRowCount && value_count <= kMaxCachedValueCount) {
    lock.lock();
    if (cache_.size() == kCacheCapacity) {
      cache_.erase(cache_.begin());
    }
    cache_.push_back({filter, row_count, selection});
  }
  return selection;
}

RowBitmap TermIndex::find_accepted_rows(const Filter& filter, size_t row_count) const {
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
  if (sealed_) {
    sealed_->insert_matching_rows(condition, row_count, matching);
    return matching;
  }
  for (const auto& [name, field] : fields_) {
    if (!condition.fields.contains(name)) {
      continue;
    }
    for (const TermInterval& interval : condition.intervals) {
      for (auto entry = field.entry_indexes.lower_bound(interval.begin);
           entry != field.entry_indexes.end() && entry->first < interval.end; ++entry) {
        entries_[entry->second].insert_rows(row_count, matching);
      }
    }
  }
  return matching;
}

}  // namespace driftless
