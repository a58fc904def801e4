// Cell kernels for any processor.
#include <cmath>
#include <numeric>

#include "index/cells/kernels/cell_kernels.h"

#define DRIFTLESS_KERNEL maybe_unused

namespace driftless {
namespace {

constexpr size_t kWidth = 4;
#include "index/cells/kernels/vectors.inc"

constexpr int32_t kProductBias = 0;

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints add_products(Ints sums, Ints stored, Ints query) {
  const auto stored_bytes = std::bit_cast<std::array<int8_t, sizeof(Ints)>>(stored);
  const auto query_bytes = std::bit_cast<std::array<int8_t, sizeof(Ints)>>(query);
  for (size_t index = 0; index < sizeof(Ints); ++index) {
    sums[index / kLineAxisCount] += stored_bytes[index] * query_bytes[index];
  }
  return sums;
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints add_pairs(Ints left, Ints right) {
  return Ints{left[0] + left[1], left[2] + left[3], right[0] + right[1], right[2] + right[3]};
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Bytes add_where(Bytes bytes, uint64_t mask, Bytes addends) {
  for (size_t index = 0; index < sizeof(Bytes); ++index) {
    bytes[index] += addends[index] * (mask >> index & 1);
  }
  return bytes;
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

uint16_t select_by_bit(const TermWords& words, size_t index) {
  uint32_t bits = 0;
  for (size_t term = 0; term < words.size(); ++term) {
    bits |= (words[term] >> index & 1) << term;
  }
  return bits;
}

uint8_t sum_selected(const TermBytes& bytes, uint16_t mask) {
  uint8_t sum = 0;
  visit_bits(mask, [&](size_t term) { sum += bytes[term]; });
  return sum;
}

#include "index/cells/kernels/stages.inc"

}  // namespace

const CellKernels kPortableCellKernels = kKernels;

}  // namespace driftless
