// A set of the rows of one segment.
#pragma once

#include <cstdint>
#include <vector>

namespace driftless {

class RowBitmap {
 public:
  RowBitmap() = default;
  RowBitmap(size_t row_count, bool contains_all)
      : words_((row_count + kWordBits - 1) / kWordBits, contains_all ? ~uint64_t{0} : 0) {}

  bool contains(size_t row) const { return (words_[row / kWordBits] >> (row % kWordBits) & 1) != 0; }
  void insert(size_t row) { words_[row / kWordBits] |= uint64_t{1} << (row % kWordBits); }

  // Keeps the rows that are in other or, if negated, those that are not. Both have the same row count.
  void intersect(const RowBitmap& other, bool negated) {
    const uint64_t flip = negated ? ~uint64_t{0} : 0;
    for (size_t word = 0; word < words_.size(); ++word) {
      words_[word] &= other.words_[word] ^ flip;
    }
  }

 private:
  static constexpr size_t kWordBits = 64;
  std::vector<uint64_t> words_;
};

}  // namespace driftless
