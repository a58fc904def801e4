// The instructions that GCC's vector extensions cannot express, for each register size.
#pragma once

#include <immintrin.h>

#include <cstdint>
#include <cstring>
#include <utility>

#include "embedding/kernels/kernel_dispatch.h"

namespace driftless {

template <size_t Bytes>
using Int16Register = typename Register<int16_t, Bytes>::Type;
template <size_t Bytes>
using Int32Register = typename Register<int32_t, Bytes>::Type;
template <size_t Bytes>
using Uint32Register = typename Register<uint32_t, Bytes>::Type;
template <size_t Bytes>
using Uint8Register = typename Register<uint8_t, Bytes>::Type;

inline int32_t load_factor_pair(const int16_t* factors) {
  int32_t pair = 0;
  std::memcpy(&pair, factors, sizeof(pair));
  return pair;
}

// Each adds to every lane of sums the dot product of its two values with the two halves of factors. The sums
// wrap around.
inline void add_dot_products(const Int16Register<16>& values, int32_t factors, Int32Register<16>& sums) {
  sums = reinterpret_cast<Int32Register<16>>(
      _mm_add_epi32(reinterpret_cast<__m128i>(sums),
                    _mm_madd_epi16(reinterpret_cast<__m128i>(values), _mm_set1_epi32(factors))));
}

[[gnu::target("avx2")]] inline void add_dot_products(const Int16Register<32>& values, int32_t factors,
                                                     Int32Register<32>& sums) {
  // With an intrinsic, GCC 12 reassociates the additions of an unrolled loop, and spills their operands.
  Int32Register<32> result = sums;
  asm("vpaddd %1, %0, %0"
      : "+x"(result)
      : "x"(_mm256_madd_epi16(reinterpret_cast<__m256i>(values), _mm256_set1_epi32(factors))));
  sums = result;
}

// With the intrinsic, GCC 12 copies sums before and after each instruction.
[[gnu::target("avx512bw,avx512vnni")]] inline void add_dot_products(const Int16Register<64>& values,
                                                                    int32_t factors,
                                                                    Int32Register<64>& sums) {
  Int32Register<64> result = sums;
  asm("vpdpwssd %2, %1, %0" : "+v"(result) : "v"(values), "v"(_mm512_set1_epi32(factors)));
  sums = result;
}

// Adds to every lane of sums the dot product of its four signed bytes with the four unsigned bytes of
// factors.
[[gnu::target("avx512bw,avx512vnni")]] inline void add_byte_products(const Int32Register<64>& values,
                                                                     int32_t factors,
                                                                     Int32Register<64>& sums) {
  Int32Register<64> result = sums;
  asm("vpdpbusd %2, %1, %0" : "+v"(result) : "v"(_mm512_set1_epi32(factors)), "vm"(values));
  sums = result;
}

// The same for each half of a lane. The sum of its two products saturates, and then sums wraps around.
[[gnu::target("avx2")]] inline void add_byte_pair_products(const Int32Register<32>& values, int32_t factors,
                                                           Int16Register<32>& sums) {
  Int16Register<32> result = sums;
  asm("vpaddw %1, %0, %0"
      : "+x"(result)
      : "x"(_mm256_maddubs_epi16(_mm256_set1_epi32(factors), reinterpret_cast<__m256i>(values))));
  sums = result;
}

// Transposes four registers of bytes. Each lane of the result has the byte at one offset of all four, and
// the 16 bytes at offset 16 * n of rows[i] afterwards have the offsets from 16 * n + 4 * i on.
[[gnu::target("avx512bw")]] inline void interleave_rows(Int32Register<64> (&rows)[4]) {
  const auto get_row = [&](size_t index) -> const __m512i& {
    return reinterpret_cast<const __m512i&>(rows[index]);
  };
  const __m512i low[2] = {_mm512_unpacklo_epi8(get_row(0), get_row(1)),
                          _mm512_unpacklo_epi8(get_row(2), get_row(3))};
  const __m512i high[2] = {_mm512_unpackhi_epi8(get_row(0), get_row(1)),
                           _mm512_unpackhi_epi8(get_row(2), get_row(3))};
  rows[0] = reinterpret_cast<Int32Register<64>>(_mm512_unpacklo_epi16(low[0], low[1]));
  rows[1] = reinterpret_cast<Int32Register<64>>(_mm512_unpackhi_epi16(low[0], low[1]));
  rows[2] = reinterpret_cast<Int32Register<64>>(_mm512_unpacklo_epi16(high[0], high[1]));
  rows[3] = reinterpret_cast<Int32Register<64>>(_mm512_unpackhi_epi16(high[0], high[1]));
}

// Each returns the highest bit of every byte.
inline uint64_t extract_sign_bits(const Uint8Register<16>& bytes) {
  return static_cast<uint32_t>(_mm_movemask_epi8(reinterpret_cast<__m128i>(bytes)));
}

[[gnu::target("avx2")]] inline uint64_t extract_sign_bits(const Uint8Register<32>& bytes) {
  return static_cast<uint32_t>(_mm256_movemask_epi8(reinterpret_cast<__m256i>(bytes)));
}

[[gnu::target("avx512bw")]] inline uint64_t extract_sign_bits(const Uint8Register<64>& bytes) {
  return _mm512_movepi8_mask(reinterpret_cast<__m512i>(bytes));
}

}  // namespace driftless
