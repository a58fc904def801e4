// Cell kernels for AVX2.
#ifdef __x86_64__

#include <cmath>
#include <numeric>

#include "index/cells/kernels/cell_kernels.h"
#include "index/intrinsics.h"

#define DRIFTLESS_KERNEL gnu::target("avx2,fma,bmi,bmi2,lzcnt,popcnt")

namespace driftless {
namespace {

constexpr size_t kWidth = 8;
#include "index/cells/kernels/vectors.inc"
#include "index/cells/kernels/x86_quads.inc"

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints add_products(Ints sums, Ints stored, Ints query) {
  return sums + Ints(multiply_bytes(__m256i(stored), __m256i(query)));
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

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints add_unsigned_products(Ints sums, Ints stored,
                                                                           Ints query) {
  return sums +
         Ints(_mm256_madd_epi16(_mm256_maddubs_epi16(__m256i(query), __m256i(stored)), _mm256_set1_epi16(1)));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Bytes select_where(uint64_t mask, size_t part, Bytes values) {
  constexpr int64_t kEachByte = 0x0101010101010101;
  const auto bits = Bytes(_mm256_set1_epi64x(static_cast<int64_t>(0x8040201008040201)));
  const auto indexes =
      Bytes(_mm256_setr_epi64x(0, kEachByte, 2 * kEachByte, 3 * kEachByte)) + static_cast<uint8_t>(4 * part);
  const auto mask_bytes =
      Bytes(_mm256_shuffle_epi8(_mm256_set1_epi64x(static_cast<int64_t>(mask)), __m256i(indexes)));
  // The highest bit negates its byte, so that is negated twice.
  return Bytes(
      _mm256_sign_epi8(_mm256_sign_epi8(__m256i(values), __m256i(bits)), __m256i(mask_bytes & bits)));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Bytes subtract_saturating(Bytes left, Bytes right) {
  return Bytes(_mm256_subs_epu8(__m256i(left), __m256i(right)));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline bool is_zero(Bytes bytes) {
  return _mm256_testz_si256(__m256i(bytes), __m256i(bytes)) != 0;
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Floats multiply_add(Floats left, Floats right,
                                                                    Floats addends) {
  return _mm256_fmadd_ps(left, right, addends);
}

// GCC would compile the templates to two instructions each.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Floats select_maximum(Floats left, Floats right) {
  return _mm256_max_ps(left, right);
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Floats select_minimum(Floats left, Floats right) {
  return _mm256_min_ps(left, right);
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Bytes spread_low_bytes(Ints values) {
  constexpr int32_t kStep = 0x04040404;
  return Bytes(_mm256_shuffle_epi8(__m256i(values), __m256i(Ints{0, 1, 2, 3, 0, 1, 2, 3} * kStep)));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint32_t find_nonzero_masks(LaneMasks masks) {
  return _mm256_movemask_pd(__m256d(masks == 0)) ^ 0xF;
}

// A shuffle looks up 16 bytes, and returns zero for a negative index. So each table holds its difference from
// the one before, and the shuffles up to a byte's own table add up to that byte.
class TileLookup {
 public:
  [[DRIFTLESS_KERNEL, gnu::always_inline]] explicit TileLookup(const uint64_t* tiles) {
    Bytes previous{};
    for (size_t index = 0; index < tables_.size(); ++index) {
      const auto table = Bytes(_mm256_broadcastsi128_si256(load<__m128i>(tiles, index)));
      tables_[index] = table ^ previous;
      previous = table;
    }
  }

  [[DRIFTLESS_KERNEL, gnu::always_inline]] uint64_t test_slots(const Slot* slots) const {
    constexpr size_t kHalfSlotCount = 32;
    return test_half(slots) | test_half(slots + kHalfSlotCount) << kHalfSlotCount;
  }

 private:
  [[DRIFTLESS_KERNEL, gnu::always_inline]] uint64_t test_half(const Slot* slots) const {
    using Slots [[gnu::vector_size(sizeof(Bytes))]] = Slot;
    const Slots first_tiles = load<Slots>(slots, 0) / kTileRowCount;
    const Slots last_tiles = load<Slots>(slots, 1) / kTileRowCount;
    auto indexes = Bytes(_mm256_packus_epi16(__m256i(first_tiles / 8), __m256i(last_tiles / 8)));
    const auto bits =
        Bytes(_mm256_shuffle_epi8(_mm256_set1_epi64x(static_cast<int64_t>(0x8040201008040201)),
                                  _mm256_packus_epi16(__m256i(first_tiles % 8), __m256i(last_tiles % 8))));
    Bytes bytes{};
#pragma GCC unroll 8
    for (const Bytes table : tables_) {
      bytes ^= Bytes(_mm256_shuffle_epi8(__m256i(table), __m256i(indexes)));
      indexes -= sizeof(__m128i);
      asm("" : "+x"(indexes));  // Otherwise GCC keeps a constant for each table, and spills the tables.
    }
    // Packing has interleaved the halves of its operands.
    return static_cast<uint32_t>(
        _mm256_movemask_epi8(_mm256_permute4x64_epi64(__m256i((bytes & bits) == bits), 0xD8)));
  }

  std::array<Bytes, kMaxPartitionTileCount / 8 / sizeof(__m128i)> tables_;
};

#include "index/cells/kernels/stages.inc"

}  // namespace

const CellKernels kAvx2CellKernels = kKernels;

}  // namespace driftless

#endif
