// Kernels for AVX2.
#ifdef __x86_64__

#include <immintrin.h>

#include <bit>
#include <cstring>

#include "index/kernels/kernels.h"

#define DRIFTLESS_AVX2 gnu::target("avx2,fma,bmi,popcnt")

namespace driftless {
namespace {

constexpr size_t kHalfLaneCount = kLaneCount / 2;
constexpr size_t kTileRowCount = 4;

[[DRIFTLESS_AVX2]] __m256i load_vector(const void* address) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(address));
}

[[DRIFTLESS_AVX2]] __m256i broadcast_group(const void* group) {
  int32_t bits = 0;
  std::memcpy(&bits, group, sizeof(bits));
  return _mm256_set1_epi32(bits);
}

// vpmaddubsw saturates at 16 bits, which a biased row can exceed. Multiplying the row's magnitudes by the
// queries with the row's signs cannot: 2 * 128 * 127 < 32768.
template <size_t kRowCount>
[[DRIFTLESS_AVX2]] void scan_tile(const RowRange& rows, size_t first_row, const QueryPanel& panel,
                                  size_t first_query, std::vector<RowMatch>& matches) {
  __m256i sums[kRowCount][2] = {};
  for (size_t group = 0; group < kGroupCount; ++group) {
#pragma GCC unroll 4
    for (size_t row = 0; row < kRowCount; ++row) {
      const __m256i components =
          _mm256_xor_si256(broadcast_group(&rows.codes[first_row + row].components[group * kGroupSize]),
                           _mm256_set1_epi8(-kCodeBias));
      const __m256i magnitudes = _mm256_abs_epi8(components);
#pragma GCC unroll 2
      for (size_t half = 0; half < 2; ++half) {
        const __m256i queries = load_vector(&panel.groups[group][half * kHalfLaneCount * kGroupSize]);
        const __m256i pairs = _mm256_maddubs_epi16(magnitudes, _mm256_sign_epi8(queries, components));
        sums[row][half] = _mm256_add_epi32(sums[row][half], _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
      }
    }
  }
#pragma GCC unroll 8
  for (size_t index = 0; index < 2 * kRowCount; ++index) {
    const size_t row = first_row + index / 2;
    const size_t first_lane = index % 2 * kHalfLaneCount;
    const __m256i norms = _mm256_add_epi32(load_vector(&panel.squared_norms[first_lane]),
                                           _mm256_set1_epi32(rows.squared_norms[row]));
    const __m256i distances = _mm256_sub_epi32(norms, _mm256_slli_epi32(sums[index / 2][index % 2], 1));
    const __m256i too_far = _mm256_cmpgt_epi32(distances, load_vector(&panel.max_distances[first_lane]));
    for (uint32_t lane_mask = _mm256_movemask_ps(_mm256_castsi256_ps(too_far)) ^ 0xFF; lane_mask != 0;
         lane_mask &= lane_mask - 1) {
      std::array<int32_t, kHalfLaneCount> values;
      std::memcpy(values.data(), &distances, sizeof(values));
      const size_t lane = std::countr_zero(lane_mask);
      matches.push_back(
          {static_cast<uint32_t>(row), static_cast<uint32_t>(first_query + first_lane + lane), values[lane]});
    }
  }
}

[[DRIFTLESS_AVX2]] void scan_rows(const RowRange& rows, std::span<const QueryPanel> panels,
                                  std::vector<RowMatch>& matches) {
  for (size_t panel = 0; panel < panels.size(); ++panel) {
    size_t row = 0;
    for (; row + kTileRowCount <= rows.row_count; row += kTileRowCount) {
      scan_tile<kTileRowCount>(rows, row, panels[panel], panel * kLaneCount, matches);
    }
    for (; row < rows.row_count; ++row) {
      scan_tile<1>(rows, row, panels[panel], panel * kLaneCount, matches);
    }
  }
}

}  // namespace

const Kernels kAvx2Kernels = {scan_rows};

}  // namespace driftless

#endif
