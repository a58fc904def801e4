#include "index/terms/term_index.h"

#include <algorithm>

namespace driftless {
namespace {

constexpr size_t kMaxBufferedBytes = size_t{256} << 10;
// Bounds the time of one merge, and of evaluating one condition on one table.
constexpr size_t kMaxMergeInputBytes = size_t{16} << 20;

constexpr WorkCost kRowAccessCost{200};
constexpr WorkCost kTermAccessCost{25};

size_t count_terms(const RowTerms& fields) {
  size_t term_count = 0;
  for (const FieldTerms& field : fields) {
    term_count += field.terms.size();
  }
  return term_count;
}

}  // namespace

size_t estimate_size_bytes(const RowTerms& terms) {
  size_t size_bytes = 0;
  for (const FieldTerms& field : terms) {
    size_bytes += sizeof(field) + field.field.size();
    for (const std::string& term : field.terms) {
      size_bytes += sizeof(std::string) + term.size();
    }
  }
  return size_bytes;
}

const TermIndex::Part* TermIndex::find_part(uint32_t row) const {
  return row >= first_buffered_row_
             ? nullptr
             : &*std::prev(std::ranges::upper_bound(parts_, row, {}, &Part::first_row));
}

bool TermIndex::is_row_damaged(uint32_t row) const {
  const Part* part = find_part(row);
  return part != nullptr && part->table->is_damaged();
}

RowTerms TermIndex::get_terms(uint32_t row) const {
  if (const Part* part = find_part(row)) {
    return part->table->is_damaged() ? RowTerms() : part->table->get_terms(part->find_run(row));
  }
  return *(*buffer_)[row - first_buffered_row_];
}

uint64_t TermIndex::compute_group_key(std::string_view field, uint32_t row, WorkCost& cost) const {
  if (const Part* part = find_part(row)) {
    if (part->table->is_damaged()) {
      return 0;
    }
    cost += kTermAccessCost * part->table->count_terms(part->find_run(row));
    return part->table->compute_group_key(field, part->find_run(row));
  }
  const RowTerms& fields = *(*buffer_)[row - first_buffered_row_];
  cost += kTermAccessCost * count_terms(fields);
  uint64_t key = 0;
  if (const auto entry = std::ranges::find(fields, field, &FieldTerms::field); entry != fields.end()) {
    for (const std::string& term : entry->terms) {
      key += hash_term(term);
    }
  }
  return key;
}

std::vector<uint64_t> TermIndex::compute_group_keys(std::string_view field, uint32_t row_count,
                                                    WorkCost& cost) const {
  std::vector<uint64_t> keys(std::max(row_count, first_buffered_row_));
  for (const auto& [first_row, table] : parts_) {
    if (!table->is_damaged()) {
      cost += WorkCost(table->add_group_keys(field, std::span(keys).subspan(first_row)));
    }
  }
  for (uint32_t row = first_buffered_row_; row < row_count; ++row) {
    keys[row] = compute_group_key(field, row, cost);
  }
  return keys;
}

bool TermIndex::matches_filter(const Filter& filter, uint32_t row, WorkCost& cost) const {
  const Part* part = find_part(row);
  if (part == nullptr) {
    const RowTerms& fields = *(*buffer_)[row - first_buffered_row_];
    cost += kRowAccessCost + kTermAccessCost * count_terms(fields) * filter.conditions.size();
    return filter.matches(fields);
  }
  const TermTable& table = *part->table;
  cost += kRowAccessCost;
  return !table.is_damaged() && std::ranges::all_of(filter.conditions, [&](const Condition& condition) {
    cost += kTermAccessCost * table.count_terms(part->find_run(row));
    return table.satisfies_condition(condition, part->find_run(row));
  });
}

uint32_t TermIndex::find_buffered_run_end(uint32_t row, uint32_t row_count) const {
  const RowTermsPointer& terms = (*buffer_)[row - first_buffered_row_];
  while (row < row_count && (*buffer_)[row - first_buffered_row_] == terms) {
    ++row;
  }
  return row;
}

std::vector<TermTable::Pointer> TermIndex::plan_merge(double min_growth) const {
  for (size_t first = 0; first + 1 < parts_.size(); ++first) {
    std::vector<TermTable::Pointer> tables;
    size_t size_bytes = 0;
    size_t row_count = 0;
    for (const Part& part : std::span(parts_).subspan(first)) {
      size_bytes += part.table->get_size_bytes();
      if (size_bytes > kMaxMergeInputBytes || part.table->is_damaged()) {
        break;
      }
      row_count += part.table->get_row_count();
      tables.push_back(part.table);
    }
    if (tables.size() > 1 && static_cast<double>(row_count) >= min_growth * tables.front()->get_row_count()) {
      return tables;
    }
  }
  return {};
}

void TermIndexWriter::append_row(RowTermsPointer terms) {
  buffered_bytes_ += estimate_size_bytes(*terms);
  (*index_->buffer_)[buffered_row_count_++] = std::move(terms);
  if (buffered_row_count_ == index_->buffer_->size() || buffered_bytes_ >= kMaxBufferedBytes) {
    flush_buffer();
  }
}

void TermIndexWriter::flush_buffer() {
  if (buffered_row_count_ == 0) {
    return;
  }
  auto replacement = std::make_shared<TermIndex>();
  replacement->parts_.reserve(index_->parts_.size() + 1);
  replacement->parts_ = index_->parts_;
  replacement->parts_.push_back(
      {index_->first_buffered_row_,
       TermTable::build_from_rows(std::span(*index_->buffer_).first(buffered_row_count_))});
  replacement->first_buffered_row_ = index_->first_buffered_row_ + buffered_row_count_;
  index_ = std::move(replacement);
  buffered_row_count_ = 0;
  buffered_bytes_ = 0;
}

void TermIndexWriter::replace_tables(std::span<const TermTable::Pointer> sources, TermTable::Pointer merged) {
  auto replacement = std::make_shared<TermIndex>(*index_);
  std::vector<TermIndex::Part>& parts = replacement->parts_;
  const auto first = std::ranges::find(parts, sources.front(), &TermIndex::Part::table);
  DRIFTLESS_CHECK(parts.end() - first >= std::ssize(sources));
  first->table = std::move(merged);
  parts.erase(first + 1, first + std::ssize(sources));
  parts.shrink_to_fit();
  index_ = std::move(replacement);
}

}  // namespace driftless
