// Cell kernels for AVX-512 with VNNI.
#ifdef __x86_64__

#include <cmath>
#include <numeric>

#include "index/cells/kernels/cell_kernels.h"
#include "index/intrinsics.h"

#define DRIFTLESS_KERNEL gnu::target("avx512f,avx512bw,avx512dq,avx512vl,avx512vnni,bmi,bmi2,lzcnt,popcnt")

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

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints add_unsigned_products(Ints sums, Ints stored,
                                                                           Ints query) {
  return Ints(_mm512_dpbusd_epi32(__m512i(sums), __m512i(query), __m512i(stored)));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Bytes select_where(uint64_t mask, size_t /*part*/,
                                                                   Bytes values) {
  return Bytes(_mm512_maskz_mov_epi8(mask, __m512i(values)));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Bytes subtract_saturating(Bytes left, Bytes right) {
  return Bytes(_mm512_subs_epu8(__m512i(left), __m512i(right)));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline bool is_zero(Bytes bytes) {
  return _mm512_test_epi32_mask(__m512i(bytes), __m512i(bytes)) == 0;
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Floats multiply_add(Floats left, Floats right,
                                                                    Floats addends) {
  return _mm512_fmadd_ps(left, right, addends);
}

// GCC would compile the templates to two instructions each.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Floats select_maximum(Floats left, Floats right) {
  return _mm512_max_ps(left, right);
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Floats select_minimum(Floats left, Floats right) {
  return _mm512_min_ps(left, right);
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Bytes spread_low_bytes(Ints values) {
  constexpr int32_t kStep = 0x04040404;
  return Bytes(_mm512_shuffle_epi8(__m512i(values), _mm512_set4_epi32(3 * kStep, 2 * kStep, kStep, 0)));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint32_t find_nonzero_masks(LaneMasks masks) {
  return _mm512_test_epi64_mask(__m512i(masks), __m512i(masks));
}

// Two registers hold the bits of all tiles, 16 in each element.
class TileLookup {
 public:
  [[DRIFTLESS_KERNEL, gnu::always_inline]] explicit TileLookup(const uint64_t* tiles)
      : first_tiles_(load<__m512i>(tiles, 0)), last_tiles_(load<__m512i>(tiles, 1)) {}

  [[DRIFTLESS_KERNEL, gnu::always_inline]] uint64_t test_slots(const Slot* slots) const {
    return test_half(load<Slots>(slots, 0)) | test_half(load<Slots>(slots, 1))
                                                  << sizeof(Slots) / sizeof(Slot);
  }

 private:
  using Slots [[gnu::vector_size(sizeof(Bytes))]] = Slot;

  [[DRIFTLESS_KERNEL, gnu::always_inline]] uint64_t test_half(Slots slots) const {
    const Slots tiles = slots / kTileRowCount;
    return _mm512_test_epi16_mask(_mm512_permutex2var_epi16(first_tiles_, __m512i(tiles / 16), last_tiles_),
                                  __m512i((Slots{} + 1) << tiles % 16));
  }

  __m512i first_tiles_;
  __m512i last_tiles_;
};

#include "index/cells/kernels/stages.inc"

}  // namespace

const CellKernels kAvx512CellKernels = kKernels;

}  // namespace driftless

#endif
