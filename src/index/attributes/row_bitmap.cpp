#include "index/attributes/row_bitmap.h"

#include <utility>

#include "index/multiversioned.h"

namespace driftless {

RowBitmap::RowBitmap(size_t row_count, bool is_full) : words_(row_count / kWordBits + 2) {
  if (is_full) {
    std::fill_n(words_.begin(), row_count / kWordBits, ~uint64_t{0});
    words_[row_count / kWordBits] = (uint64_t{1} << (row_count % kWordBits)) - 1;
  }
}

void RowBitmap::insert_range(size_t begin, size_t end) {
  uint64_t bits = ~uint64_t{0} << (begin % kWordBits);
  const size_t last_word = (end - 1) / kWordBits;
  for (size_t word = begin / kWordBits; word < last_word; ++word) {
    words_[word] |= std::exchange(bits, ~uint64_t{0});
  }
  words_[last_word] |= bits & ~uint64_t{0} >> (kWordBits - 1 - (end - 1) % kWordBits);
}

[[DRIFTLESS_MULTIVERSIONED]] void RowBitmap::insert_rows(std::span<const uint16_t> rows) {
  for (const uint16_t row : rows) {
    insert(row);
  }
}

[[DRIFTLESS_MULTIVERSIONED]] void RowBitmap::insert_bits(std::span<const std::byte> bits) {
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(words_));
  std::transform(bits.begin(), bits.end(), bytes.begin(), bytes.begin(), std::bit_or());
}

// The last word of a bitmap is always empty, so the carry of the one before it has a destination.
void RowBitmap::insert_shifted(const RowBitmap& other, size_t offset) {
  uint64_t* word = &words_[offset / kWordBits];
  const size_t shift = offset % kWordBits;
  uint64_t carry = 0;
  for (const uint64_t bits : other.words_) {
    *word++ |= bits << shift | carry;
    carry = bits >> 1 >> (kWordBits - 1 - shift);
  }
}

void RowBitmap::insert_slice(size_t first_row, const RowBitmap& other, size_t other_first_row,
                             size_t row_count) {
  for (size_t offset = 0; offset < row_count; offset += kWordBits) {
    const uint64_t* source = &other.words_[(other_first_row + offset) / kWordBits];
    const size_t source_shift = other_first_row % kWordBits;
    uint64_t bits = source[0] >> source_shift | source[1] << 1 << (kWordBits - 1 - source_shift);
    if (bits == 0) {
      continue;
    }
    bits &= ~uint64_t{0} >> (kWordBits - std::min(kWordBits, row_count - offset));
    uint64_t* target = &words_[(first_row + offset) / kWordBits];
    target[0] |= bits << (first_row % kWordBits);
    target[1] |= bits >> 1 >> (kWordBits - 1 - first_row % kWordBits);
  }
}

[[DRIFTLESS_MULTIVERSIONED]] void RowBitmap::unite(const RowBitmap& other) {
  std::transform(words_.begin(), words_.end(), other.words_.begin(), words_.begin(), std::bit_or());
}

[[DRIFTLESS_MULTIVERSIONED]] void RowBitmap::intersect(const RowBitmap& other, bool is_negated) {
  const uint64_t inversion = is_negated ? ~uint64_t{0} : 0;
  std::transform(words_.begin(), words_.end(), other.words_.begin(), words_.begin(),
                 [=](uint64_t left, uint64_t right) { return left & (right ^ inversion); });
}

[[DRIFTLESS_MULTIVERSIONED]] size_t RowBitmap::count_rows() const {
  size_t row_count = 0;
  for (const uint64_t bits : words_) {
    row_count += std::popcount(bits);
  }
  return row_count;
}

[[DRIFTLESS_MULTIVERSIONED]] size_t RowBitmap::count_common_rows(const RowBitmap& other) const {
  size_t row_count = 0;
  for (size_t index = 0; index < words_.size(); ++index) {
    row_count += std::popcount(words_[index] & other.words_[index]);
  }
  return row_count;
}

}  // namespace driftless
