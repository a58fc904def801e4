// A set of the rows of one segment or attribute table.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "index/prefetch.h"

namespace driftless {

class RowBitmap {
 public:
  RowBitmap() = default;
  // Holds either none or all of the rows below row_count.
  explicit RowBitmap(size_t row_count, bool is_full = false);

  bool contains(size_t row) const { return (words_[row / kWordBits] >> (row % kWordBits) & 1) != 0; }
  void insert(size_t row) { words_[row / kWordBits] |= uint64_t{1} << (row % kWordBits); }
  void erase(size_t row) { words_[row / kWordBits] &= ~(uint64_t{1} << (row % kWordBits)); }
  void prefetch_row(size_t row) const { prefetch_address(&words_[row / kWordBits]); }

  // Inserts the rows [begin, end), of which there must be one at least.
  void insert_range(size_t begin, size_t end);
  void insert_rows(std::span<const uint16_t> rows);
  // Inserts row i if bit i of bits is set.
  void insert_bits(std::span<const std::byte> bits);
  // Inserts each row of other, plus offset. This bitmap must be large enough.
  void insert_shifted(const RowBitmap& other, size_t offset);
  // Inserts first_row + i for each i below row_count for which other has other_first_row + i.
  void insert_slice(size_t first_row, const RowBitmap& other, size_t other_first_row, size_t row_count);
  // Inserts the rows of other, which has the same size.
  void unite(const RowBitmap& other);
  // Keeps the rows whose membership in other, which has the same size, differs from is_negated.
  void intersect(const RowBitmap& other, bool is_negated);

  size_t count_rows() const;
  // other has the same size.
  size_t count_common_rows(const RowBitmap& other) const;
  // Bit i of word j is row 64 j + i.
  std::span<const uint64_t> get_words() const { return words_; }

  // Calls visit with each row, in order.
  template <typename Visitor>
  void visit_rows(const Visitor& visit) const {
    for (size_t first_row = 0; uint64_t bits : words_) {
      for (; bits != 0; bits &= bits - 1) {
        visit(static_cast<uint32_t>(first_row + std::countr_zero(bits)));
      }
      first_row += kWordBits;
    }
  }

  // Erases the rows for which is_retained is false. No branch depends on it, so its cache misses overlap.
  template <typename Predicate>
  void retain_rows(const Predicate& is_retained) {
    visit_rows(
        [&](uint32_t row) { words_[row / kWordBits] ^= uint64_t{!is_retained(row)} << (row % kWordBits); });
  }

 private:
  static constexpr size_t kWordBits = 64;
  std::vector<uint64_t> words_;
};

// One bitmap for each segment of one or more snapshots, in their order. It may include deleted rows.
using SegmentRows = std::vector<RowBitmap>;

}  // namespace driftless
