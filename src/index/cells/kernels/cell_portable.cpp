// Cell kernels for any processor.
#include <cmath>
#include <numeric>

#include "index/cells/kernels/cell_kernels.h"

#define DRIFTLESS_KERNEL maybe_unused

namespace driftless {
namespace {

constexpr size_t kWidth = 4;
#include "index/cells/kernels/vectors.inc"

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints add_products(Ints sums, Ints stored, Ints query) {
  const auto stored_bytes = std::bit_cast<std::array<int8_t, sizeof(Ints)>>(stored);
  const auto query_bytes = std::bit_cast<std::array<int8_t, sizeof(Ints)>>(query);
  for (size_t index = 0; index < sizeof(Ints); ++index) {
    sums[index / kLineAxisCount] += stored_bytes[index] * query_bytes[index];
  }
  return sums;
}

template <typename Vector>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint64_t compare_at_least(Vector left, Vector right) {
  uint64_t mask = 0;
  for (size_t index = 0; index < sizeof(Vector) / sizeof(left[0]); ++index) {
    mask |= uint64_t{left[index] >= right[index]} << index;
  }
  return mask;
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints load_widened(const uint8_t* bytes) {
  return Ints{bytes[0], bytes[1], bytes[2], bytes[3]};
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Floats compute_square_roots(Floats values) {
  return Floats{std::sqrt(values[0]), std::sqrt(values[1]), std::sqrt(values[2]), std::sqrt(values[3])};
}

QuadInts load_widened_quad(const uint8_t* bytes) {
  return load_widened(bytes);
}

QuadInts multiply_quad(const int8_t* stored, const CellCoordinates& query, size_t axis_count) {
  QuadInts sums{};
  for (size_t row = 0; row < kQuadRowCount; ++row) {
    sums[row] = std::inner_product(query.begin(), query.begin() + axis_count, stored + row * axis_count, 0);
  }
  return sums;
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints add_unsigned_products(Ints sums, Ints stored,
                                                                           Ints query) {
  return add_products(sums, stored, query);
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Bytes select_where(uint64_t mask, size_t part, Bytes values) {
  for (size_t index = 0; index < sizeof(Bytes); ++index) {
    values[index] *= mask >> (part * sizeof(Bytes) + index) & 1;
  }
  return values;
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Bytes subtract_saturating(Bytes left, Bytes right) {
  return left - select_minimum(left, right);
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline bool is_zero(Bytes bytes) {
  return find_maximum<uint8_t>(bytes) == 0;
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Floats multiply_add(Floats left, Floats right,
                                                                    Floats addends) {
  return left * right + addends;
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Bytes spread_low_bytes(Ints values) {
  constexpr uint32_t kEachByte = 0x01010101;
  return Bytes((UnsignedInts(values) & UINT8_MAX) * kEachByte);
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint32_t find_nonzero_masks(LaneMasks masks) {
  return (masks[0] != 0 ? 1 : 0) | (masks[1] != 0 ? 2 : 0);
}

class TileLookup {
 public:
  explicit TileLookup(const uint64_t* tiles) : tiles_(tiles) {}

  uint64_t test_slots(const Slot* slots) const {
    uint64_t bits = 0;
    for (size_t index = 0; index < 64; ++index) {
      const size_t tile = slots[index] / kTileRowCount;
      bits |= (tiles_[tile / kWordTileCount] >> tile % kWordTileCount & 1) << index;
    }
    return bits;
  }

 private:
  const uint64_t* tiles_;
};

#include "index/cells/kernels/stages.inc"

}  // namespace

const CellKernels kPortableCellKernels = kKernels;

}  // namespace driftless
