// The metadata of one segment: from term to rows, and from row to terms.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>
#include <shared_mutex>
#include <span>
#include <string>
#include <vector>

#include "common/filter.h"
#include "index/store/row_bitmap.h"
#include "index/store/sealed_terms.h"

namespace driftless {

// The rows of a segment that a filter accepts.
struct RowSelection {
  RowBitmap bitmap;
  size_t row_count = 0;  // May be up to 63 too high.
};

// Thread-safe.
class TermIndex {
 public:
  // Rows are added in order, starting at 0.
  void add_row(uint16_t row, std::span<const FieldTerms> terms);

  // Converts the terms to SealedTerms. The thread that adds the rows calls it after the last one.
  void seal();

  // In any order. A term that the row repeats may be returned once.
  std::vector<FieldTerms> get_terms(size_t row) const;

  // Returns which of the first row_count rows filter accepts. It must have a condition.
  std::shared_ptr<const RowSelection> evaluate_filter(const Filter& filter, size_t row_count) const;

 private:
  struct TermEntry {
    void add_row(uint16_t row);
    void insert_rows(size_t row_count, RowBitmap& target) const;

    Term term;
    std::vector<uint16_t> rows;  // Ascending. Replaced by `bitmap` once that is smaller.
    RowBitmap bitmap;
  };

  struct Field {
    absl::btree_map<std::string, uint32_t> entry_indexes;  // By value: the index in entries_.
  };

  struct CachedSelection {
    Filter filter;
    size_t row_count = 0;
    std::shared_ptr<const RowSelection> selection;
  };

  uint32_t find_or_add_entry(const Term& term);
  RowBitmap find_accepted_rows(const Filter& filter, size_t row_count) const;
  RowBitmap find_matching_rows(const Condition& condition, size_t row_count) const;

  // Recent selections of many rows, the latest last. Access filters recur with every search of their key.
  mutable std::mutex cache_mutex_;
  mutable std::vector<CachedSelection> cache_;

  mutable std::shared_mutex mutex_;
  std::unique_ptr<const SealedTerms> sealed_;  // Replaces all the members below.
  std::vector<TermEntry> entries_;
  absl::flat_hash_map<std::string, Field> fields_;
  // For each row, its term count and then its indexes in entries_, as base-128 varints.
  std::vector<uint8_t> row_terms_;
  // The offset in row_terms_ of every kRowsPerOffset-th row.
  std::vector<uint32_t> row_term_offsets_;
};

}  // namespace driftless
