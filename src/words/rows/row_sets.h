// Operations on sets of the rows of one ShardRows.
#pragma once

#include <algorithm>
#include <bit>
#include <functional>

#include "words/rows/shard_rows.h"

namespace driftless {

inline RowBitmap subtract_rows(RowBitmap rows, const RowBitmap& other) {
  rows.intersect(other, /*is_negated=*/true);
  return rows;
}

inline RowBitmap intersect_rows(RowBitmap rows, const RowBitmap& other) {
  rows.intersect(other, /*is_negated=*/false);
  return rows;
}

inline RowBitmap unite_rows(RowBitmap rows, const RowBitmap& other) {
  rows.unite(other);
  return rows;
}

inline bool has_no_rows(const RowBitmap& rows) {
  return std::ranges::none_of(rows.get_words(), std::identity());
}

// Returns the first of rows from begin to before end, or end.
inline ShardRow find_first_row(const RowBitmap& rows, ShardRow begin, ShardRow end) {
  constexpr ShardRow kWordBits = 64;
  for (; begin < end; begin = (begin / kWordBits + 1) * kWordBits) {
    if (const uint64_t bits = rows.get_words()[begin / kWordBits] >> begin % kWordBits; bits != 0) {
      return std::min(end, begin + std::countr_zero(bits));
    }
  }
  return end;
}

}  // namespace driftless
