// Ranks an offset among those that two bitmaps of a segment have in common.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "index/attributes/row_bitmap.h"
#include "words/index/word_segment.h"
#include "words/text/avx512.h"

namespace driftless {

class CommonRanks {
 public:
  explicit CommonRanks(bool uses_avx512 = has_avx512_bit_instructions()) : uses_avx512_(uses_avx512) {}

  // Returns the number of common offsets. The bitmaps have the same size, and must outlive their use.
  size_t assign_bitmaps(const RowBitmap& first, const RowBitmap& second);
  // Replaces each of these common offsets by the number of those before it.
  void rank_offsets(std::span<uint16_t> offsets) const;

 private:
  static constexpr size_t kLaneCount = 8;
  static constexpr size_t kMaxWordCount = kMaxWordSegmentVersionCount / 64;

  const bool uses_avx512_;
  const uint64_t* first_words_ = nullptr;
  const uint64_t* second_words_ = nullptr;
  // Element kLaneCount + i counts the common bits of the words i, i - kLaneCount and so on. So the kLaneCount
  // elements from i on add up to the rank of word i, and no step of their computation crosses lanes.
  std::array<uint16_t, kLaneCount + kMaxWordCount> lane_sums_{};
};

}  // namespace driftless
