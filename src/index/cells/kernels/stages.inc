// The kernels, in terms of the operations that vectors.inc lists. cell_kernels.h describes the stages.
// The larger steps are not inlined, so that a profile tells them apart.
// Lists grow without branches: an element is always written, and the count decides whether it is kept.

using BatchPartition = CellWorkspace::BatchPartition;
using GroupCandidate = CellWorkspace::GroupCandidate;
using GroupScores = CellWorkspace::GroupScores;
using LiveTile = CellWorkspace::LiveTile;
using TilePosting = CellWorkspace::TilePosting;

// Returns the bits from begin up to end, where begin is below 64 and end is positive.
constexpr uint64_t make_bit_range(size_t begin, size_t end) {
  return ~uint64_t{0} << begin & ~uint64_t{0} >> (64 - std::min<size_t>(end, 64));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void prefetch_lines(const CacheLine* lines, size_t count) {
  for (size_t line = 0; line < count; ++line) {
    __builtin_prefetch(lines + line);
  }
}

// Returns the first lane of each quad that has one of the lanes.
constexpr LaneMask get_first_quad_lanes(LaneMask lanes) {
  lanes |= lanes >> 1;
  return (lanes | lanes >> 2) & 0x1111'1111'1111'1111;
}

// These two take 64 weights.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void add_weight(uint8_t* weights, uint64_t mask,
                                                                uint8_t weight) {
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    store(add_where(load<Bytes>(weights, part), mask >> part * sizeof(Bytes), Bytes{} + weight), weights,
          part);
  }
}

// Returns the weights whose terms score at least min_term_score.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint64_t select_weights(const uint8_t* weights,
                                                                        int32_t min_term_score) {
  const uint32_t min_weight =
      static_cast<uint32_t>(std::max(0, min_term_score) + kTermWeightUnit - 1) / kTermWeightUnit;
  uint64_t mask = 0;
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    mask |= compare_at_least(load<Bytes>(weights, part), Bytes{} + static_cast<uint8_t>(min_weight))
            << part * sizeof(Bytes);
  }
  return mask & -uint64_t{min_weight <= kMaxTermWeightSum};
}

[[DRIFTLESS_KERNEL]] void add_term_weight(const uint8_t* bits, uint8_t weight, std::span<uint8_t> weights) {
  for (size_t line = 0; line < weights.size() / sizeof(CacheLine); ++line) {
    add_weight(&weights[line * sizeof(CacheLine)], load_unaligned<uint64_t>(bits, line), weight);
  }
}

// Returns the dot products of the query's coordinates in the cell with the centers of a group.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline std::array<Ints, kPartCount> multiply_group(
    const CacheLine* centers, const ProjectedQuery& query, size_t cell) {
  const auto* coordinates = reinterpret_cast<const uint8_t*>(query.coordinates[cell].data());
  std::array<Ints, kPartCount> sums;
  sums.fill(Ints{} - kProductBias * query.coordinate_sums[cell]);
  for (size_t line = 0; line < query.line_counts[cell]; ++line) {
    const Ints query_bytes = Ints{} + load_unaligned<int32_t>(coordinates, line);
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      sums[part] = add_products(sums[part], load<Ints>(centers + line, part), query_bytes);
    }
  }
  return sums;
}

#include "index/cells/kernels/projection.inc"
#include "index/cells/kernels/tile_stages.inc"
// Stage 3 uses the cone bound of stage 2.
#include "index/cells/kernels/row_stages.inc"

constexpr CellKernels kKernels = {project_code, add_term_weight, select_tiles, select_rows, score_rows};
