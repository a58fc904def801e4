// Operations on a register of 64-bit lanes, for loops that handle several tokens at a time without a branch.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "embedding/kernels/register_operations.h"

namespace driftless {

// A loop may read and write this many elements past the end of an array.
inline constexpr size_t kMaxLaneCount = 8;

inline constexpr uint64_t kSignBit = uint64_t{1} << 63;

template <size_t Bytes>
using Uint64Register = typename Register<uint64_t, Bytes>::Type;

// Each returns the highest bit of every lane.
inline uint32_t extract_lane_signs(const Uint64Register<16>& lanes) {
  return _mm_movemask_pd(reinterpret_cast<__m128d>(lanes));
}

[[gnu::target("avx2")]] inline uint32_t extract_lane_signs(const Uint64Register<32>& lanes) {
  return _mm256_movemask_pd(reinterpret_cast<__m256d>(lanes));
}

[[gnu::target("avx512dq")]] inline uint32_t extract_lane_signs(const Uint64Register<64>& lanes) {
  return _mm512_movepi64_mask(reinterpret_cast<__m512i>(lanes));
}

// Each writes the lanes that have a bit in mask, and unspecified values after them. Returns their number.
inline size_t store_selected_lanes(const Uint64Register<16>& lanes, uint32_t mask, void* output) {
  const Uint64Register<16> selected = {lanes[~mask & 1], lanes[1]};
  std::memcpy(output, &selected, sizeof(selected));
  return mask - (mask >> 1);
}

[[gnu::target("avx2")]] inline size_t store_selected_lanes(const Uint64Register<32>& lanes, uint32_t mask,
                                                           void* output) {
  alignas(32) static constexpr auto kPermutations = [] {
    std::array<std::array<uint32_t, 8>, 16> permutations{};
    for (uint32_t value = 0; value < permutations.size(); ++value) {
      for (uint32_t bits = value, index = 0; bits != 0; bits &= bits - 1) {
        permutations[value][index++] = 2 * std::countr_zero(bits);
        permutations[value][index++] = 2 * std::countr_zero(bits) + 1;
      }
    }
    return permutations;
  }();
  _mm256_storeu_si256(static_cast<__m256i*>(output),
                      _mm256_permutevar8x32_epi32(reinterpret_cast<__m256i>(lanes),
                                                  *reinterpret_cast<const __m256i*>(&kPermutations[mask])));
  return __builtin_popcount(mask);
}

[[gnu::target("avx512f")]] inline size_t store_selected_lanes(const Uint64Register<64>& lanes, uint32_t mask,
                                                              void* output) {
  const auto values = reinterpret_cast<__m512i>(lanes);
  _mm512_storeu_si512(output, _mm512_mask_compress_epi64(values, mask, values));
  return __builtin_popcount(mask);
}

// Each extends one 32-bit value for every lane. GCC would extend the halves of a register apart.
inline void extend_values(const uint32_t* values, Uint64Register<16>& lanes) {
  lanes = Uint64Register<16>{values[0], values[1]};
}

[[gnu::target("avx2")]] inline void extend_values(const uint32_t* values, Uint64Register<32>& lanes) {
  lanes = reinterpret_cast<Uint64Register<32>>(
      _mm256_cvtepu32_epi64(_mm_loadu_si128(reinterpret_cast<const __m128i*>(values))));
}

[[gnu::target("avx512f")]] inline void extend_values(const uint32_t* values, Uint64Register<64>& lanes) {
  lanes = reinterpret_cast<Uint64Register<64>>(
      _mm512_maskz_cvtepu32_epi64(0xFF, _mm256_loadu_si256(reinterpret_cast<const __m256i*>(values))));
}

// Each replaces every lane by 2 to its power, or by zero if it is at least 64.
inline void convert_to_bits(Uint64Register<16>& exponents) {
  exponents = Uint64Register<16>{exponents[0] < 64, exponents[1] < 64} << (exponents & 63);
}

[[gnu::target("avx2")]] inline void convert_to_bits(Uint64Register<32>& exponents) {
  exponents = reinterpret_cast<Uint64Register<32>>(
      _mm256_sllv_epi64(_mm256_set1_epi64x(1), reinterpret_cast<__m256i>(exponents)));
}

[[gnu::target("avx512f")]] inline void convert_to_bits(Uint64Register<64>& exponents) {
  exponents = reinterpret_cast<Uint64Register<64>>(
      _mm512_maskz_sllv_epi64(0xFF, _mm512_set1_epi64(1), reinterpret_cast<__m512i>(exponents)));
}

// A condition holds in the lanes whose highest bit is set. It is computed by subtraction, because GCC
// scalarizes vector comparisons in a function that is inlined into another target.
template <size_t Bytes>
struct LaneOperations {
  using Lanes = Uint64Register<Bytes>;
  static constexpr size_t kLaneCount = Bytes / sizeof(uint64_t);

  static Lanes load_lanes(const void* values) {
    Lanes lanes;
    std::memcpy(&lanes, values, Bytes);
    return lanes;
  }
  static Lanes load_extended(const uint32_t* values) {
    Lanes lanes;
    extend_values(values, lanes);
    return lanes;
  }
  static Lanes create_lane_indexes() {
    static constexpr std::array<uint64_t, kMaxLaneCount> kIndexes = {0, 1, 2, 3, 4, 5, 6, 7};
    return load_lanes(kIndexes.data());
  }

  // All arguments of these three must be below 2^63.
  static Lanes is_below(Lanes values, uint64_t limit) { return values - limit; }
  static Lanes is_above(Lanes values, uint64_t limit) { return limit - values; }
  static Lanes is_equal(Lanes values, uint64_t expected) { return (values ^ expected) - 1; }
  // bit has one bit set.
  static Lanes has_bit(Lanes values, uint64_t bit) { return values << std::countl_zero(bit); }

  static Lanes create_mask(Lanes condition) { return -(condition >> 63); }
  static Lanes select_lanes(Lanes condition, Lanes if_true, Lanes if_false) {
    return (if_true & create_mask(condition)) | (if_false & ~create_mask(condition));
  }
};

}  // namespace driftless
