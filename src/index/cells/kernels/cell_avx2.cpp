// Cell kernels for AVX2.
#ifdef __x86_64__

#include <cmath>
#include <numeric>

#include "index/cells/kernels/cell_kernels.h"
#include "index/intrinsics.h"

#define DRIFTLESS_KERNEL gnu::target("avx2,bmi,bmi2,popcnt")

namespace driftless {
namespace {

constexpr size_t kWidth = 8;
#include "index/cells/kernels/vectors.inc"
#include "index/cells/kernels/x86_quads.inc"

constexpr int32_t kProductBias = 0;

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints add_products(Ints sums, Ints stored, Ints query) {
  return sums + Ints(multiply_bytes(__m256i(stored), __m256i(query)));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints add_pairs(Ints left, Ints right) {
  return Ints(_mm256_permute4x64_epi64(_mm256_hadd_epi32(__m256i(left), __m256i(right)), 0b11'01'10'00));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Bytes add_where(Bytes bytes, uint64_t mask, Bytes addends) {
  constexpr int64_t kEachByte = 0x0101010101010101;
  const auto bits = Bytes(_mm256_set1_epi64x(static_cast<int64_t>(0x8040201008040201)));
  const auto mask_bytes =
      Bytes(_mm256_shuffle_epi8(_mm256_set1_epi32(static_cast<int32_t>(mask)),
                                _mm256_setr_epi64x(0, kEachByte, 2 * kEachByte, 3 * kEachByte)));
  return bytes + (Bytes((mask_bytes & bits) == bits) & addends);
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint32_t compare_at_least(Ints left, Ints right) {
  return _mm256_movemask_ps(__m256(left >= right));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint64_t compare_at_least(Bytes left, Bytes right) {
  return static_cast<uint32_t>(_mm256_movemask_epi8(__m256i(left >= right)));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints load_widened(const uint8_t* bytes) {
  return Ints(_mm256_cvtepu8_epi32(_mm_loadu_si64(bytes)));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Floats compute_square_roots(Floats values) {
  return _mm256_sqrt_ps(values);
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint16_t select_by_bit(const TermWords& words, size_t index) {
  const __m128i shift = _mm_cvtsi64_si128(static_cast<int64_t>(63 - index));
  uint32_t bits = 0;
#pragma GCC unroll 4
  for (size_t part = 0; part < 4; ++part) {
    bits |= _mm256_movemask_pd(__m256d(_mm256_sll_epi64(load<__m256i>(&words, part), shift))) << 4 * part;
  }
  return bits;
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint8_t sum_selected(const TermBytes& bytes, uint16_t mask) {
  const Bytes selected = add_where(Bytes{}, mask, Bytes(_mm256_broadcastsi128_si256(load<__m128i>(&bytes))));
  const __m256i sums = _mm256_sad_epu8(__m256i(selected), _mm256_setzero_si256());
  return sums[0] + sums[1];
}

#include "index/cells/kernels/stages.inc"

}  // namespace

const CellKernels kAvx2CellKernels = kKernels;

}  // namespace driftless

#endif
