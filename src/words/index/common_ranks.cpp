#include "words/index/common_ranks.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>

#include "index/intrinsics.h"
#include "index/multiversioned.h"

namespace driftless {
namespace {

// Returns the number of words that it has counted, a multiple of 8.
[[DRIFTLESS_AVX512_BIT_INSTRUCTIONS]] size_t sum_lanes_with_avx512(const uint64_t* first,
                                                                   const uint64_t* second, size_t word_count,
                                                                   uint16_t* sums) {
  __m512i sum = _mm512_setzero_si512();
  size_t index = 0;
  for (; index + 8 <= word_count; index += 8) {
    sum += _mm512_popcnt_epi64(_mm512_loadu_si512(first + index) & _mm512_loadu_si512(second + index));
    _mm_storeu_si128(reinterpret_cast<__m128i*>(sums + index), _mm512_cvtepi64_epi16(sum));
  }
  return index;
}

}  // namespace

[[DRIFTLESS_MULTIVERSIONED]] size_t CommonRanks::assign_bitmaps(const RowBitmap& first,
                                                                const RowBitmap& second) {
  first_words_ = first.get_words().data();
  second_words_ = second.get_words().data();
  const size_t word_count = std::min(first.get_words().size(), kMaxWordCount);  // It ends with padding.
  uint16_t* const sums = lane_sums_.data();
  size_t index =
      uses_avx512_ ? sum_lanes_with_avx512(first_words_, second_words_, word_count, sums + kLaneCount) : 0;
  for (; index < word_count; ++index) {
    sums[index + kLaneCount] = sums[index] + std::popcount(first_words_[index] & second_words_[index]);
  }
  return std::accumulate(sums + word_count, sums + word_count + kLaneCount, size_t{0});
}

[[DRIFTLESS_MULTIVERSIONED]] void CommonRanks::rank_offsets(std::span<uint16_t> offsets) const {
  constexpr uint64_t kLaneAdder = 0x0001000100010001;  // Adds four lanes of 16 bits into the highest.
  for (uint16_t& offset : offsets) {
    const size_t index = offset / 64;
    std::array<uint64_t, 2> lanes{};
    std::memcpy(lanes.data(), &lane_sums_[index], sizeof(lanes));
    offset = ((lanes[0] + lanes[1]) * kLaneAdder >> 48) +
             std::popcount(first_words_[index] & second_words_[index] & ((uint64_t{1} << offset % 64) - 1));
  }
}

}  // namespace driftless
