// Kernels in plain C++, which the compiler vectorizes for the baseline instruction set.
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>

#include "index/dense/kernels/kernels.h"

#define DRIFTLESS_KERNEL

namespace driftless {
namespace {

constexpr size_t kWidth = 4;
#include "index/dense/kernels/vectors.inc"

// A product of two bytes fits 16 bits, but the sum of two does not.
Ints add_products(Ints sums, Ints unsigned_bytes, Ints signed_bytes) {
  const auto left = UnsignedShorts(unsigned_bytes);
  const auto right = Shorts(signed_bytes);
  const auto even = Ints(Shorts(left & 0xFF) * (Shorts(UnsignedShorts(right) << 8) >> 8));
  const auto odd = Ints(Shorts(left >> 8) * (right >> 8));
  return sums + (Ints(UnsignedInts(even) << 16) >> 16) + (even >> 16) +
         (Ints(UnsignedInts(odd) << 16) >> 16) + (odd >> 16);
}

Ints add_saturated_products(Ints sums, Ints unsigned_bytes, Ints signed_bytes) {
  return add_products(sums, unsigned_bytes, signed_bytes);
}

Ints add_nibble_products(Ints partial_sums, Ints nibbles, Ints signed_bytes) {
  return add_products(partial_sums, nibbles, signed_bytes);
}

constexpr bool kAreNibbleSumsFinal = true;

Ints finish_nibble_products(Ints partial_sums) {
  return partial_sums;
}

constexpr int kQueryDivisor = 1;

Ints add_fine_products(Ints sums, Ints unsigned_bytes, Ints divided_bytes) {
  return add_products(sums, unsigned_bytes, divided_bytes);
}

constexpr bool kAreBroadcastProductsBiased = true;

Ints add_broadcast_products(Ints sums, Ints biased_bytes, const int8_t* signed_bytes) {
  return add_products(sums, biased_bytes, broadcast(signed_bytes));
}

Ints add_squares(Ints sums, UnsignedShorts values) {
  const auto squares = UnsignedInts(values * values);
  return sums + Ints((squares & 0xFFFF) + (squares >> 16));
}

Ints shift_right(Ints values, const int32_t* bit_count) {
  return values >> *bit_count;
}

uint32_t compare_at_most(Ints left, Ints right) {
  const Ints bits = (left <= right) & Ints{1, 2, 4, 8};
  return bits[0] | bits[1] | bits[2] | bits[3];
}

Floats compute_square_roots(Floats values) {
  return Floats{std::sqrt(values[0]), std::sqrt(values[1]), std::sqrt(values[2]), std::sqrt(values[3])};
}

Ints load_unsigned_shorts(const uint16_t* values) {
  return Ints{values[0], values[1], values[2], values[3]};
}

size_t store_selected(Ints values, uint32_t lane_mask, void* output) {
  size_t count = 0;
  for (size_t lane = 0; lane < kWidth; ++lane) {
    const int32_t value = values[lane];
    std::memcpy(static_cast<int32_t*>(output) + count, &value, sizeof(value));
    count += lane_mask >> lane & 1;
  }
  return count;
}

void scan_rows(const RowRange& rows, std::span<const QueryPanel> panels, const Lanes<int32_t>* max_distances,
               std::vector<RowMatch>& matches) {
  for (uint32_t query = 0; query < panels.size() * kLaneCount; ++query) {
    const QueryPanel& panel = panels[query / kLaneCount];
    const size_t lane = query % kLaneCount;
    if (max_distances[query / kLaneCount][lane] < 0) {
      continue;
    }
    std::array<int16_t, kDimensionCount> components;
    for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
      components[dimension] = int16_t{std::bit_cast<std::array<int8_t, kGroupSize>>(
          panel.groups[dimension / kGroupSize][lane])[dimension % kGroupSize]};
    }
    for (uint32_t row = 0; row < rows.row_count; ++row) {
      int32_t product = 0;
      for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
        product += int16_t{rows.codes[row].components[dimension]} * components[dimension];
      }
      const int32_t distance = panel.offsets[lane] + rows.squared_norms[row] - 2 * product;
      if (distance <= max_distances[query / kLaneCount][lane]) {
        matches.push_back({row, query, distance});
      }
    }
  }
}

#define DRIFTLESS_TILE_SCORES "index/dense/kernels/tile_scores.inc"
#include "index/dense/kernels/shared_kernels.inc"

}  // namespace

const Kernels kPortableKernels = kKernels;

}  // namespace driftless
