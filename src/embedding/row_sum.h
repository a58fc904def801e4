// The weighted sum of a text's rows, in exact integer arithmetic.
#pragma once

#include <immintrin.h>

#include "embedding/prefetch.h"
#include "embedding/row_arithmetic.h"

namespace driftless {

// A sum of this many rows fits in int32.
inline constexpr size_t kMaxSummedRowCount = INT32_MAX / (128 * kMaxRowWeight * kMaxFrequencyWeight);

template <size_t Bytes>
using Int16Register = typename Register<int16_t, Bytes>::Type;
template <size_t Bytes>
using Int32Register = typename Register<int32_t, Bytes>::Type;

// Each adds to every lane of sums the dot product of its two values with the two halves of factors.
inline void add_dot_products(const Int16Register<16>& values, int32_t factors, Int32Register<16>& sums) {
  sums += reinterpret_cast<Int32Register<16>>(
      _mm_madd_epi16(reinterpret_cast<__m128i>(values), _mm_set1_epi32(factors)));
}

[[gnu::target("avx2")]] inline void add_dot_products(const Int16Register<32>& values, int32_t factors,
                                                     Int32Register<32>& sums) {
  sums += reinterpret_cast<Int32Register<32>>(
      _mm256_madd_epi16(reinterpret_cast<__m256i>(values), _mm256_set1_epi32(factors)));
}

[[gnu::target("avx512bw")]] inline void add_dot_products(const Int16Register<64>& values, int32_t factors,
                                                         Int32Register<64>& sums) {
  sums += reinterpret_cast<Int32Register<64>>(
      _mm512_madd_epi16(reinterpret_cast<__m512i>(values), _mm512_set1_epi32(factors)));
}

// Adds the weighted rows of at most kMaxSummedRowCount features to sum. Each of the four bytes of a 32-bit
// lane has an accumulator of its own, so the bytes are widened by shifts, and reordered only once, at the
// end.
template <size_t Bytes>
void add_weighted_rows(const ModelParameters& parameters, std::span<const Feature> features,
                       AlignedRow<double>& sum) {
  constexpr size_t kRegisterCount = 2;
  constexpr size_t kPrefetchDistance = 10;
  const WeightTable& table = *parameters.table;
  for (size_t column = 0; column < kDimensionCount; column += kRegisterCount * Bytes) {
    Int32Register<Bytes> accumulators[4][kRegisterCount] = {};
    for (size_t feature_index = 0; feature_index < features.size(); ++feature_index) {
      const Feature& feature = features[feature_index];
      const uint32_t upcoming_row =
          features[std::min(feature_index + kPrefetchDistance, features.size() - 1)].row;
      prefetch_bytes(&table.rows[upcoming_row][column], kRegisterCount * Bytes);
      const int32_t coefficient =
          table.weights[feature.row] * parameters.frequency_weights[feature.occurrence_count - 1];
      const auto* entries = reinterpret_cast<const Int16Register<Bytes>*>(&table.rows[feature.row][column]);
#pragma GCC unroll 2
      for (size_t index = 0; index < kRegisterCount; ++index) {
        const Int16Register<Bytes> even_bytes = entries[index] << 8 >> 8;
        const Int16Register<Bytes> odd_bytes = entries[index] >> 8;
        add_dot_products(even_bytes, coefficient, accumulators[0][index]);
        add_dot_products(odd_bytes, coefficient, accumulators[1][index]);
        add_dot_products(even_bytes, coefficient << 16, accumulators[2][index]);
        add_dot_products(odd_bytes, coefficient << 16, accumulators[3][index]);
      }
    }
    int32_t lanes[4][kRegisterCount * Bytes / 4];
    std::memcpy(lanes, accumulators, sizeof(lanes));
    for (size_t lane = 0; lane < std::size(lanes[0]); ++lane) {
#pragma GCC unroll 4
      for (size_t byte = 0; byte < 4; ++byte) {
        sum[column + 4 * lane + byte] += static_cast<double>(lanes[byte][lane]);
      }
    }
  }
}

}  // namespace driftless
