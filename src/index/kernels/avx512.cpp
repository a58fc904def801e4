// Kernels for AVX-512 with VNNI, where one instruction does 64 multiply-adds.
#ifdef __x86_64__

// GCC 12 warns about the deliberately undefined vectors inside its own intrinsics.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wuninitialized"
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <immintrin.h>
#pragma GCC diagnostic pop

#include <bit>
#include <cstring>

#include "index/kernels/kernels.h"

#define DRIFTLESS_AVX512 gnu::target("avx512f,avx512bw,avx512dq,avx512vl,avx512vnni,bmi,popcnt")

namespace driftless {
namespace {

constexpr size_t kTileRowCount = 8;
constexpr size_t kTilePanelCount = 3;  // 24 accumulators of the 32 registers.
constexpr size_t kPrefetchRowCount = 64;

[[DRIFTLESS_AVX512]] __m512i broadcast_group(const void* group) {
  int32_t bits = 0;
  std::memcpy(&bits, group, sizeof(bits));
  return _mm512_set1_epi32(bits);
}

// The intrinsic makes GCC 12 copy each accumulator to another register, which halves the speed.
[[DRIFTLESS_AVX512]] __m512i add_products(__m512i sums, __m512i unsigned_bytes, __m512i signed_bytes) {
  asm("vpdpbusd %2, %1, %0" : "+v"(sums) : "v"(unsigned_bytes), "v"(signed_bytes));
  return sums;
}

template <size_t kRowCount, size_t kPanelCount>
[[DRIFTLESS_AVX512, gnu::noinline]] void scan_tile(const RowRange& rows, size_t first_row,
                                                   const QueryPanel* panels, size_t first_panel,
                                                   std::vector<RowMatch>& matches) {
  const BiasedCode* codes = rows.codes + first_row;
  panels += first_panel;
  __m512i sums[kRowCount][kPanelCount] = {};
  for (size_t group = 0; group < kGroupCount; ++group) {
    // 32 bytes per iteration cover as many rows as the tile has.
    __builtin_prefetch(reinterpret_cast<const char*>(codes) + kPrefetchRowCount * sizeof(BiasedCode) +
                           group * kRowCount * kGroupSize,
                       0, 2);
    __m512i queries[kPanelCount];
#pragma GCC unroll 8
    for (size_t panel = 0; panel < kPanelCount; ++panel) {
      queries[panel] = _mm512_load_si512(panels[panel].groups[group].data());
    }
#pragma GCC unroll 8
    for (size_t row = 0; row < kRowCount; ++row) {
      const __m512i components = broadcast_group(&codes[row].components[group * kGroupSize]);
#pragma GCC unroll 8
      for (size_t panel = 0; panel < kPanelCount; ++panel) {
        sums[row][panel] = add_products(sums[row][panel], components, queries[panel]);
      }
    }
  }
  // A call would spill all accumulators, so the rare matches are extracted from memory afterwards.
  alignas(64) int32_t distances[kPanelCount][kRowCount][kLaneCount];
  __mmask16 matching_lanes = 0;
#pragma GCC unroll 8
  for (size_t panel = 0; panel < kPanelCount; ++panel) {
    const __m512i offsets = _mm512_load_si512(panels[panel].offsets.data());
    __m512i minimum = _mm512_set1_epi32(std::numeric_limits<int32_t>::max());
#pragma GCC unroll 8
    for (size_t row = 0; row < kRowCount; ++row) {
      const __m512i norms = _mm512_add_epi32(offsets, _mm512_set1_epi32(rows.squared_norms[first_row + row]));
      const __m512i values = _mm512_sub_epi32(norms, _mm512_add_epi32(sums[row][panel], sums[row][panel]));
      _mm512_store_si512(distances[panel][row], values);
      minimum = _mm512_min_epi32(minimum, values);
    }
    matching_lanes |= _mm512_cmple_epi32_mask(minimum, _mm512_load_si512(panels[panel].max_distances.data()));
  }
  if (matching_lanes == 0) [[likely]] {
    return;
  }
  for (size_t panel = 0; panel < kPanelCount; ++panel) {
    for (size_t row = 0; row < kRowCount; ++row) {
      uint32_t lanes = _mm512_cmple_epi32_mask(_mm512_load_si512(distances[panel][row]),
                                               _mm512_load_si512(panels[panel].max_distances.data()));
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
[[DRIFTLESS_AVX512]] void scan_panels(const RowRange& rows, size_t first_row,
                                      std::span<const QueryPanel> panels, std::vector<RowMatch>& matches) {
  size_t panel = 0;
  for (; panel + kTilePanelCount <= panels.size(); panel += kTilePanelCount) {
    scan_tile<kRowCount, kTilePanelCount>(rows, first_row, panels.data(), panel, matches);
  }
  if (panels.size() - panel == 2) {
    scan_tile<kRowCount, 2>(rows, first_row, panels.data(), panel, matches);
  } else if (panels.size() - panel == 1) {
    scan_tile<kRowCount, 1>(rows, first_row, panels.data(), panel, matches);
  }
}

[[DRIFTLESS_AVX512]] void scan_rows(const RowRange& rows, std::span<const QueryPanel> panels,
                                    std::vector<RowMatch>& matches) {
  size_t row = 0;
  for (; row + kTileRowCount <= rows.row_count; row += kTileRowCount) {
    scan_panels<kTileRowCount>(rows, row, panels, matches);
  }
  for (; row < rows.row_count; ++row) {
    scan_panels<1>(rows, row, panels, matches);
  }
}

}  // namespace

const Kernels kAvx512Kernels = {scan_rows};

}  // namespace driftless

#endif
