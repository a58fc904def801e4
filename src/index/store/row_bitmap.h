// A set of the rows of one segment.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

namespace driftless {

class RowBitmap {
 public:
  RowBitmap() = default;
  explicit RowBitmap(size_t row_count) : words_((row_count + kWordBits - 1) / kWordBits) {}

  bool is_allocated() const { return !words_.empty(); }
  bool contains(size_t row) const { return (words_[row / kWordBits] >> (row % kWordBits) & 1) != 0; }
  void insert(size_t row) { words_[row / kWordBits] |= uint64_t{1} << (row % kWordBits); }

  // These work on whole words, so they may set bits past the row count. other must be at least as large.
  void invert() { std::ranges::transform(words_, words_.begin(), std::bit_not()); }
  void intersect(const RowBitmap& other) {
    std::ranges::transform(words_, other.words_, words_.begin(), std::bit_and());
  }
  void unite(const RowBitmap& other) {
    std::ranges::transform(words_, other.words_, words_.begin(), std::bit_or());
  }

  size_t count_rows() const {
    size_t count = 0;
    for (const uint64_t bits : words_) {
      if (bits != 0) {
        count += std::popcount(bits);
      }
    }
    return count;
  }

  // Calls visit with each row below row_count, in order.
  template <typename Visitor>
  void visit_rows(size_t row_count, const Visitor& visit) const {
    for (size_t word = 0; word < words_.size(); ++word) {
      for (uint64_t bits = words_[word]; bits != 0; bits &= bits - 1) {
        if (const size_t row = word * kWordBits + std::countr_zero(bits); row < row_count) {
          visit(row);
        }
      }
    }
  }

 private:
  static constexpr size_t kWordBits = 64;
  std::vector<uint64_t> words_;
};

}  // namespace driftless
