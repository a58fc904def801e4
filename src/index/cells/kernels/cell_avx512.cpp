// Cell kernels for AVX-512 with VNNI.
#ifdef __x86_64__

#include <cmath>
#include <numeric>

#include "index/cells/kernels/cell_kernels.h"
#include "index/intrinsics.h"

#define DRIFTLESS_KERNEL gnu::target("avx512f,avx512bw,avx512dq,avx512vl,avx512vnni,bmi,bmi2,popcnt")

namespace driftless {
namespace {

constexpr size_t kWidth = 16;
#include "index/cells/kernels/vectors.inc"
#include "index/cells/kernels/x86_quads.inc"

// One operand of the dot product instruction has to be unsigned.
constexpr int32_t kProductBias = 128;

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints add_products(Ints sums, Ints stored, Ints query) {
  return Ints(
      _mm512_dpbusd_epi32(__m512i(sums), __m512i(Bytes(stored) ^ uint8_t{kProductBias}), __m512i(query)));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints add_pairs(Ints left, Ints right) {
  constexpr Ints kEvenLanes = {0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30};
  return Ints(_mm512_permutex2var_epi32(__m512i(left), __m512i(kEvenLanes), __m512i(right))) +
         Ints(_mm512_permutex2var_epi32(__m512i(left), __m512i(kEvenLanes + 1), __m512i(right)));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Bytes add_where(Bytes bytes, uint64_t mask, Bytes addends) {
  return Bytes(_mm512_mask_add_epi8(__m512i(bytes), mask, __m512i(bytes), __m512i(addends)));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint32_t compare_at_least(Ints left, Ints right) {
  return _mm512_cmpge_epi32_mask(__m512i(left), __m512i(right));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint64_t compare_at_least(Bytes left, Bytes right) {
  return _mm512_cmpge_epu8_mask(__m512i(left), __m512i(right));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints load_widened(const uint8_t* bytes) {
  return Ints(_mm512_cvtepu8_epi32(load<__m128i>(bytes)));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Floats compute_square_roots(Floats values) {
  return _mm512_sqrt_ps(values);
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint16_t select_by_bit(const TermWords& words, size_t index) {
  const __m512i bit = _mm512_set1_epi64(static_cast<int64_t>(uint64_t{1} << index));
  return _mm512_kunpackb(_mm512_test_epi64_mask(load<__m512i>(&words, 1), bit),
                         _mm512_test_epi64_mask(load<__m512i>(&words), bit));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint8_t sum_selected(const TermBytes& bytes, uint16_t mask) {
  const __m128i sums = _mm_sad_epu8(_mm_maskz_mov_epi8(mask, load<__m128i>(&bytes)), _mm_setzero_si128());
  return sums[0] + sums[1];
}

#include "index/cells/kernels/stages.inc"

}  // namespace

const CellKernels kAvx512CellKernels = kKernels;

}  // namespace driftless

#endif
