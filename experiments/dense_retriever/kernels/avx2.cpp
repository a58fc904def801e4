// Kernels for AVX2.
#ifdef __x86_64__

#include <immintrin.h>

#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>

#include "index/dense/kernels/kernels.h"

#define DRIFTLESS_KERNEL gnu::target("avx2,fma,bmi,popcnt")

namespace driftless {
namespace {

constexpr size_t kScanRowCount = 4;
constexpr size_t kPrefetchRowCount = 32;

constexpr size_t kWidth = 8;
#include "index/dense/kernels/vectors.inc"

// Keeps GCC from reassociating a chain of additions, which makes it spill all their operands.
template <typename Vector>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void keep_order(Vector& sums) {
  asm("" : "+x"(sums));
}

// vpmaddubsw would saturate at 16 bits, so the even and the odd bytes are widened first.
[[DRIFTLESS_KERNEL]] Ints add_products(Ints sums, Ints unsigned_bytes, Ints signed_bytes) {
  const auto left = UnsignedShorts(unsigned_bytes);
  const auto right = Shorts(signed_bytes);
  return sums +
         (Ints(_mm256_madd_epi16(__m256i(left & 0xFF), __m256i(Shorts(UnsignedShorts(right) << 8) >> 8))) +
          Ints(_mm256_madd_epi16(__m256i(left >> 8), __m256i(right >> 8))));
}

// The partial sums have 16 bits: kMaxNibbleGroupCount * 2 * 15 * 127 < 2^15.
[[DRIFTLESS_KERNEL]] Ints add_nibble_products(Ints partial_sums, Ints nibbles, Ints signed_bytes) {
  partial_sums =
      Ints(Shorts(partial_sums) + Shorts(_mm256_maddubs_epi16(__m256i(nibbles), __m256i(signed_bytes))));
  keep_order(partial_sums);
  return partial_sums;
}

constexpr bool kAreNibbleSumsFinal = false;

[[DRIFTLESS_KERNEL]] Ints finish_nibble_products(Ints partial_sums) {
  return Ints(_mm256_madd_epi16(__m256i(partial_sums), _mm256_set1_epi16(1)));
}

[[DRIFTLESS_KERNEL]] Ints add_saturated_products(Ints sums, Ints unsigned_bytes, Ints signed_bytes) {
  sums += finish_nibble_products(Ints(_mm256_maddubs_epi16(__m256i(unsigned_bytes), __m256i(signed_bytes))));
  keep_order(sums);
  return sums;
}

// vpmaddubsw cannot saturate with halved query bytes: 2 * 255 * 63 < 2^15.
constexpr int kQueryDivisor = 2;

[[DRIFTLESS_KERNEL]] Ints add_fine_products(Ints sums, Ints unsigned_bytes, Ints divided_bytes) {
  const __m256i pair_sums = _mm256_maddubs_epi16(__m256i(unsigned_bytes), __m256i(divided_bytes));
  sums += Ints(_mm256_madd_epi16(pair_sums, _mm256_set1_epi16(kQueryDivisor)));
  keep_order(sums);
  return sums;
}

constexpr bool kAreBroadcastProductsBiased = false;

// Magnitudes times the other operand with their signs cannot saturate: 2 * 128 * 127 < 2^15.
[[DRIFTLESS_KERNEL]] Ints add_broadcast_products(Ints sums, Ints biased_bytes, const int8_t* signed_bytes) {
  const auto bytes = __m256i(biased_bytes ^ kBiasBits);
  return add_saturated_products(sums, Ints(_mm256_abs_epi8(bytes)),
                                Ints(_mm256_sign_epi8(__m256i(broadcast(signed_bytes)), bytes)));
}

[[DRIFTLESS_KERNEL]] Ints add_squares(Ints sums, UnsignedShorts values) {
  return sums + Ints(_mm256_madd_epi16(__m256i(values), __m256i(values)));
}

[[DRIFTLESS_KERNEL]] Ints shift_right(Ints values, const int32_t* bit_count) {
  return Ints(_mm256_srav_epi32(__m256i(values), __m256i(broadcast(bit_count))));
}

[[DRIFTLESS_KERNEL]] uint32_t compare_at_most(Ints left, Ints right) {
  return _mm256_movemask_ps(__m256(left > right)) ^ 0xFF;
}

// GCC compiles the generic forms to a comparison and a blend.
[[DRIFTLESS_KERNEL]] Floats select_minimum(Floats left, Floats right) {
  return _mm256_min_ps(left, right);
}

[[DRIFTLESS_KERNEL]] Floats select_maximum(Floats left, Floats right) {
  return _mm256_max_ps(left, right);
}

[[DRIFTLESS_KERNEL]] Floats compute_square_roots(Floats values) {
  return _mm256_sqrt_ps(values);
}

[[DRIFTLESS_KERNEL]] Ints load_unsigned_shorts(const uint16_t* values) {
  return Ints(_mm256_cvtepu16_epi32(_mm_loadu_si128(reinterpret_cast<const __m128i*>(values))));
}

// For each mask, the numbers of its set bits.
constexpr auto kSelectedLanes = [] {
  std::array<std::array<uint8_t, kWidth>, 1 << kWidth> table{};
  for (uint32_t mask = 0; mask < table.size(); ++mask) {
    for (uint32_t bits = mask, index = 0; bits != 0; bits &= bits - 1) {
      table[mask][index++] = std::countr_zero(bits);
    }
  }
  return table;
}();

[[DRIFTLESS_KERNEL]] size_t store_selected(Ints values, uint32_t lane_mask, void* output) {
  const __m256i lanes = _mm256_cvtepu8_epi32(_mm_loadu_si64(kSelectedLanes[lane_mask].data()));
  _mm256_storeu_si256(reinterpret_cast<__m256i*>(output),
                      _mm256_permutevar8x32_epi32(__m256i(values), lanes));
  return std::popcount(lane_mask);
}

// Multiplying the row's magnitudes by the queries with the row's signs cannot saturate: 2 * 128 * 127 < 2^15.
template <size_t kRowCount>
[[DRIFTLESS_KERNEL]] void scan_tile(const RowRange& rows, size_t first_row, const QueryPanel& panel,
                                    const Lanes<int32_t>& max_distances, size_t first_query,
                                    std::vector<RowMatch>& matches) {
  const BiasedCode* codes = rows.codes + first_row;
  Ints sums[kRowCount][kPartCount] = {};
  for (size_t group = 0; group < kGroupCount; ++group) {
    prefetch(reinterpret_cast<const char*>(codes + kPrefetchRowCount) + group * kRowCount * kGroupSize);
#pragma GCC unroll 4
    for (size_t row = 0; row < kRowCount; ++row) {
      const auto components = __m256i(broadcast(&codes[row].components[group * kGroupSize]) ^ kBiasBits);
      const __m256i magnitudes = _mm256_abs_epi8(components);
#pragma GCC unroll 2
      for (size_t part = 0; part < kPartCount; ++part) {
        const __m256i queries = _mm256_sign_epi8(__m256i(load(panel.groups[group], part)), components);
        sums[row][part] +=
            Ints(_mm256_madd_epi16(_mm256_maddubs_epi16(magnitudes, queries), _mm256_set1_epi16(1)));
      }
    }
  }
  Lanes<int32_t> distances[kRowCount];
  uint64_t matching_pairs = 0;
#pragma GCC unroll 8
  for (size_t index = 0; index < kRowCount * kPartCount; ++index) {
    const size_t row = index / kPartCount;
    const size_t part = index % kPartCount;
    const Ints values =
        load(panel.squared_norms, part) + rows.squared_norms[first_row + row] - 2 * sums[row][part];
    store(values, distances[row], part);
    matching_pairs |= uint64_t{compare_at_most(values, load(max_distances, part))} << (index * kWidth);
  }
  for (; matching_pairs != 0; matching_pairs &= matching_pairs - 1) {
    const size_t row = std::countr_zero(matching_pairs) / kLaneCount;
    const size_t lane = std::countr_zero(matching_pairs) % kLaneCount;
    matches.push_back({static_cast<uint32_t>(first_row + row), static_cast<uint32_t>(first_query + lane),
                       distances[row][lane]});
  }
}

[[DRIFTLESS_KERNEL]] void scan_rows(const RowRange& rows, std::span<const QueryPanel> panels,
                                    const Lanes<int32_t>* max_distances, std::vector<RowMatch>& matches) {
  for (size_t panel = 0; panel < panels.size(); ++panel) {
    size_t row = 0;
    for (; row + kScanRowCount <= rows.row_count; row += kScanRowCount) {
      scan_tile<kScanRowCount>(rows, row, panels[panel], max_distances[panel], panel * kLaneCount, matches);
    }
    for (; row < rows.row_count; ++row) {
      scan_tile<1>(rows, row, panels[panel], max_distances[panel], panel * kLaneCount, matches);
    }
  }
}

#define DRIFTLESS_TILE_SCORES "index/dense/kernels/short_tile_scores.inc"
#include "index/dense/kernels/shared_kernels.inc"

}  // namespace

const Kernels kAvx2Kernels = kKernels;

}  // namespace driftless

#endif
