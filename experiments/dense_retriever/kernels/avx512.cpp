// Kernels for AVX-512 with VNNI, where one instruction does 64 multiply-adds.
#ifdef __x86_64__

#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>

#include "index/dense/kernels/kernels.h"
#include "index/intrinsics.h"

#define DRIFTLESS_KERNEL gnu::target("avx512f,avx512bw,avx512dq,avx512vl,avx512vnni,bmi,popcnt")

namespace driftless {
namespace {

constexpr size_t kScanRowCount = 8;
constexpr size_t kScanPanelCount = 3;  // 24 accumulators of the 32 registers.
constexpr size_t kPrefetchRowCount = 64;

constexpr size_t kWidth = 16;
#include "index/dense/kernels/vectors.inc"

// The intrinsic makes GCC 12 copy each accumulator to another register, which halves the speed.
[[DRIFTLESS_KERNEL]] Ints add_products(Ints sums, Ints unsigned_bytes, Ints signed_bytes) {
  asm("vpdpbusd %2, %1, %0" : "+v"(sums) : "v"(unsigned_bytes), "v"(signed_bytes));
  return sums;
}

[[DRIFTLESS_KERNEL]] Ints add_saturated_products(Ints sums, Ints unsigned_bytes, Ints signed_bytes) {
  return add_products(sums, unsigned_bytes, signed_bytes);
}

[[DRIFTLESS_KERNEL]] Ints add_nibble_products(Ints partial_sums, Ints nibbles, Ints signed_bytes) {
  return add_products(partial_sums, nibbles, signed_bytes);
}

constexpr bool kAreNibbleSumsFinal = true;

[[DRIFTLESS_KERNEL]] Ints finish_nibble_products(Ints partial_sums) {
  return partial_sums;
}

constexpr int kQueryDivisor = 1;

[[DRIFTLESS_KERNEL]] Ints add_fine_products(Ints sums, Ints unsigned_bytes, Ints divided_bytes) {
  return add_products(sums, unsigned_bytes, divided_bytes);
}

constexpr bool kAreBroadcastProductsBiased = true;

[[DRIFTLESS_KERNEL]] Ints add_broadcast_products(Ints sums, Ints biased_bytes, const int8_t* signed_bytes) {
  using Group [[gnu::may_alias]] = int32_t;
  asm("vpdpbusd %2%{1to16%}, %1, %0"
      : "+v"(sums)
      : "v"(biased_bytes), "m"(*reinterpret_cast<const Group*>(signed_bytes)));
  return sums;
}

[[DRIFTLESS_KERNEL]] Ints add_squares(Ints sums, UnsignedShorts values) {
  asm("vpdpwssd %1, %1, %0" : "+v"(sums) : "v"(values));
  return sums;
}

[[DRIFTLESS_KERNEL]] Ints shift_right(Ints values, const int32_t* bit_count) {
  return Ints(_mm512_srav_epi32(__m512i(values), __m512i(broadcast(bit_count))));
}

[[DRIFTLESS_KERNEL]] uint32_t compare_at_most(Ints left, Ints right) {
  // With the intrinsic, GCC 12 merges the zero extension into the comparison, and may spill 16 bits but
  // reload 32.
  __mmask16 mask = 0;
  asm("vpcmpled %2, %1, %0" : "=k"(mask) : "v"(left), "vm"(right));
  return mask;
}

// GCC compiles the generic forms to a comparison and a blend.
[[DRIFTLESS_KERNEL]] Floats select_minimum(Floats left, Floats right) {
  return _mm512_min_ps(left, right);
}

[[DRIFTLESS_KERNEL]] Floats select_maximum(Floats left, Floats right) {
  return _mm512_max_ps(left, right);
}

[[DRIFTLESS_KERNEL]] Floats compute_square_roots(Floats values) {
  return _mm512_sqrt_ps(values);
}

[[DRIFTLESS_KERNEL]] Ints load_unsigned_shorts(const uint16_t* values) {
  return Ints(_mm512_cvtepu16_epi32(_mm256_loadu_epi16(values)));
}

[[DRIFTLESS_KERNEL]] size_t store_selected(Ints values, uint32_t lane_mask, void* output) {
  _mm512_storeu_si512(output, _mm512_maskz_compress_epi32(lane_mask, __m512i(values)));
  return std::popcount(lane_mask);
}

template <size_t kRowCount, size_t kPanelCount>
[[DRIFTLESS_KERNEL, gnu::noinline]] void scan_tile(const RowRange& rows, size_t first_row,
                                                   const QueryPanel* panels,
                                                   const Lanes<int32_t>* max_distances, size_t first_panel,
                                                   std::vector<RowMatch>& matches) {
  const BiasedCode* codes = rows.codes + first_row;
  panels += first_panel;
  max_distances += first_panel;
  Ints sums[kRowCount][kPanelCount] = {};
  for (size_t group = 0; group < kGroupCount; ++group) {
    // Over all groups, this covers as many rows as the tile has.
    __builtin_prefetch(reinterpret_cast<const char*>(codes + kPrefetchRowCount) +
                       group * kRowCount * kGroupSize);
#pragma GCC unroll 8
    for (size_t row = 0; row < kRowCount; ++row) {
      const Ints components = broadcast(&codes[row].components[group * kGroupSize]);
#pragma GCC unroll 8
      for (size_t panel = 0; panel < kPanelCount; ++panel) {
        sums[row][panel] = add_products(sums[row][panel], components, load(panels[panel].groups[group], 0));
      }
    }
  }
  // A call would spill all accumulators, so the rare matches are extracted from memory afterwards.
  Lanes<int32_t> distances[kPanelCount][kRowCount];
  uint32_t matching_lanes = 0;
#pragma GCC unroll 8
  for (size_t panel = 0; panel < kPanelCount; ++panel) {
    Ints minimum = Ints{} + std::numeric_limits<int32_t>::max();
#pragma GCC unroll 8
    for (size_t row = 0; row < kRowCount; ++row) {
      const Ints values =
          load(panels[panel].offsets, 0) + rows.squared_norms[first_row + row] - 2 * sums[row][panel];
      store(values, distances[panel][row], 0);
      minimum = select_minimum(minimum, values);
    }
    matching_lanes |= compare_at_most(minimum, load(max_distances[panel], 0));
  }
  if (matching_lanes == 0) [[likely]] {
    return;
  }
  for (size_t panel = 0; panel < kPanelCount; ++panel) {
    for (size_t row = 0; row < kRowCount; ++row) {
      uint32_t lanes = compare_at_most(load(distances[panel][row], 0), load(max_distances[panel], 0));
      for (; lanes != 0; lanes &= lanes - 1) {
        const size_t lane = std::countr_zero(lanes);
        matches.push_back({static_cast<uint32_t>(first_row + row),
                           static_cast<uint32_t>((first_panel + panel) * kLaneCount + lane),
                           distances[panel][row][lane]});
      }
    }
  }
}

template <size_t kRowCount>
[[DRIFTLESS_KERNEL]] void scan_panels(const RowRange& rows, size_t first_row,
                                      std::span<const QueryPanel> panels, const Lanes<int32_t>* max_distances,
                                      std::vector<RowMatch>& matches) {
  size_t panel = 0;
  for (; panel + kScanPanelCount <= panels.size(); panel += kScanPanelCount) {
    scan_tile<kRowCount, kScanPanelCount>(rows, first_row, panels.data(), max_distances, panel, matches);
  }
  if (panels.size() - panel == 2) {
    scan_tile<kRowCount, 2>(rows, first_row, panels.data(), max_distances, panel, matches);
  } else if (panels.size() - panel == 1) {
    scan_tile<kRowCount, 1>(rows, first_row, panels.data(), max_distances, panel, matches);
  }
}

[[DRIFTLESS_KERNEL]] void scan_rows(const RowRange& rows, std::span<const QueryPanel> panels,
                                    const Lanes<int32_t>* max_distances, std::vector<RowMatch>& matches) {
  size_t row = 0;
  for (; row + kScanRowCount <= rows.row_count; row += kScanRowCount) {
    scan_panels<kScanRowCount>(rows, row, panels, max_distances, matches);
  }
  for (; row < rows.row_count; ++row) {
    scan_panels<1>(rows, row, panels, max_distances, matches);
  }
}

#define DRIFTLESS_TILE_SCORES "index/dense/kernels/tile_scores.inc"
#include "index/dense/kernels/shared_kernels.inc"

}  // namespace

const Kernels kAvx512Kernels = kKernels;

}  // namespace driftless

#endif
