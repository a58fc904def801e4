// The terms of a full segment and their rows, in sorted arrays.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "common/filter.h"
#include "index/store/row_bitmap.h"

namespace driftless {

struct Term {
  std::string field;
  std::string value;
};

// A distinct value takes its own bytes and 8 more. A range visits only the values inside it.
class SealedTerms {
 public:
  static constexpr size_t kMaxRowCount = size_t{1} << 16;

  // The terms of one field must be consecutive, and ascend by value. Either rows or dense_rows is empty.
  void add_term(const Term& term, std::span<const uint16_t> rows, const RowBitmap& dense_rows);
  // Call it after the last add_term. The const methods are then thread-safe.
  void finish();

  // The first call inverts the arrays, and the result is kept. Rows are read only to move them, after which
  // the segment is usually released.
  std::vector<FieldTerms> get_terms(size_t row) const;
  // Inserts the rows below row_count that have a term which condition matches. Ignores condition.negated.
  void insert_matching_rows(const Condition& condition, size_t row_count, RowBitmap& target) const;

 private:
  struct Field {
    std::string name;
    uint32_t begin_term_index = 0;
    uint32_t end_term_index = 0;
  };

  Term get_term(uint32_t term_index) const;
  void invert_rows() const;
  std::string_view get_value(uint32_t term_index) const;
  void insert_rows(uint32_t term_index, size_t row_count, RowBitmap& target) const;

  std::vector<Field> fields_;
  absl::flat_hash_map<std::string, uint32_t> field_indexes_;  // By name.
  // Term i has the elements from offset i to offset i + 1.
  std::string values_;
  std::vector<uint32_t> value_offsets_{0};
  std::vector<uint16_t> rows_;
  std::vector<uint32_t> row_offsets_{0};
  // By term index, for the terms without elements in rows_.
  absl::flat_hash_map<uint32_t, RowBitmap> dense_rows_;

  mutable std::once_flag inversion_flag_;
  // Row i has the elements of row_term_indexes_ from offset i to offset i + 1.
  mutable std::vector<uint32_t> row_term_offsets_;
  mutable std::vector<uint32_t> row_term_indexes_;
};

}  // namespace driftless
