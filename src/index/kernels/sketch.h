// Sketches: short forms of codes, whose distances bound the distances between codes from below.
//
// A cluster has a center c and nearly orthonormal axes P, scaled so that |Px| <= |x|. The map from x to the
// coordinates P(x - c), followed by the residual norm sqrt(|x - c|^2 - |P(x - c)|^2), never increases a
// distance, for any prefix of the axes. Each stage compares a longer prefix.
//
// The first kFineAxisCount coordinates and the residual norm are clamped, which increases no distance either,
// and rounded to bytes. That moves a sketch by an error that is measured when it is made. So by the triangle
// inequality, a row is farther from a query than d if their sketches are farther apart than
// kSketchScale * d + the row's error + the query's error.
//
// The other coordinates are packed. Their squared norms are not rounded up, so it remains to bound the dot
// product of a query's q and a row's x from above. The row keeps levels n of four bits, with x = m * n + e
// for a multiplier m per axis. The query keeps bytes a, with m * q = a + r. By Cauchy-Schwarz,
// q . x <= a . n + |r| * |n| + |q| * |e|. The cluster knows the largest |n|, and each row its |e|.
#pragma once

#include <algorithm>
#include <vector>

#include "index/kernels/prefetch_stream.h"
#include "index/kernels/query_panel.h"

namespace driftless {

inline constexpr float kSketchScale = 2;

// Stage 0 compares these groups of bytes: the fine coordinates, and then the residual norm.
inline constexpr size_t kFineGroupCount = 4;
inline constexpr size_t kFineAxisCount = kFineGroupCount * kGroupSize - 1;

// The packed coordinates that each stage adds. Two groups of them share 32 bits, the first in the low bits of
// each byte.
inline constexpr std::array<size_t, 4> kStageAxisCounts = {0, 16, 32, 48};
inline constexpr size_t kStageCount = kStageAxisCounts.size();

// Returns the index of a stage's first coordinate among the packed ones.
constexpr size_t get_first_packed_axis(size_t stage) {
  size_t axis = 0;
  for (size_t earlier = 0; earlier < stage; ++earlier) {
    axis += kStageAxisCounts[earlier];
  }
  return axis;
}
inline constexpr size_t kPackedAxisCount = get_first_packed_axis(kStageCount);
inline constexpr size_t kAxisCount = kFineAxisCount + kPackedAxisCount;

// The bits b stand for the level (b - kMaxPackedValue / 2.0) << ClusterAxes::level_shifts[stage].
inline constexpr int kMaxPackedValue = 15;
inline constexpr int kMaxLevelShift = 3;  // Keeps b << shift below 128.

// Each stage but the first ends with one more group, its trailer. These are its bytes.
enum TrailerByte : uint8_t {
  kResidualByte,
  kPackingErrorByte,  // A row has 2 * |e|, and a query |q| / 2, both rounded up.
  kHighNormByte,      // A row has half its squared norm in base kNormBase, and a query -kNormBase and -1.
  kLowNormByte,
};
inline constexpr int32_t kNormBase = 128;

// Larger than any sketch distance. It keeps a stage from ruling anything out where a norm does not fit its
// byte, as only for codes far beyond unit length.
inline constexpr float kUnboundedError = 1e4F;

// These return the vectors per block that the earlier stages take in memory, and that a stage adds.
constexpr size_t get_first_stored_group(size_t stage) {
  return stage == 0 ? 0 : kFineGroupCount + get_first_packed_axis(stage) / (2 * kGroupSize) + stage - 1;
}
constexpr size_t get_stored_group_count(size_t stage) {
  return get_first_stored_group(stage + 1) - get_first_stored_group(stage);
}

// A block is kLaneCount rows, one per vector lane, and a tile is kTileBlockCount blocks.
inline constexpr size_t kTileBlockCount = 4;
inline constexpr size_t kTileRowCount = kTileBlockCount * kLaneCount;

// The blocks that each stage compares with a query at once. More share its loads, but are ruled out less.
inline constexpr std::array<size_t, kStageCount> kPairBlockCounts = {kTileBlockCount, 2, 2, 1};
static_assert(kPairBlockCounts.back() == 1);

constexpr size_t get_tile_count(size_t row_count) {
  return (row_count + kTileRowCount - 1) / kTileRowCount;
}

struct ClusterAxes {
  std::array<BiasedCode, kAxisCount + 1> directions;  // The last is the center.
  std::array<int32_t, kAxisCount + 1> center_products;
  // A coordinate is scale * (direction . code - center_product), with kSketchScale included.
  std::array<float, kAxisCount> scales;
  std::array<float, kPackedAxisCount> multipliers;
  std::array<int32_t, kStageCount> level_shifts;
  float first_offset;  // Added to the first coordinate, so that its range suits a signed byte.
};

// The sketches of the codes of one QueryPanel in one cluster. Groups are signed bytes.
struct SketchPanel {
  std::array<Lanes<int32_t>, kFineGroupCount> fine_groups;
  Lanes<int32_t> masked_group;  // The last fine group without the residual norm, for later stages.
  std::array<Lanes<int32_t>, kPackedAxisCount / kGroupSize> packed_groups;
  std::array<Lanes<int32_t>, kStageCount> trailers;
  std::array<Lanes<int32_t>, kStageCount> squared_norms;
  // The squared norm, plus the terms that remove the rows' biases from a distance.
  std::array<Lanes<int32_t>, kStageCount> offsets;
  // Upper bounds of the norm of the rounding error, and of |r| for the coordinates that a stage adds.
  std::array<Lanes<float>, kStageCount> errors;
  std::array<Lanes<float>, kStageCount> packed_errors;

  // Set by Kernels::filter_cluster.
  std::array<Lanes<int32_t>, kStageCount> min_scores;
  Lanes<int32_t> max_box_distances;
};

// The range of each byte of stage 0 over the rows of a tile, as signed bytes.
struct TileBox {
  std::array<int32_t, kFineGroupCount> minimums;
  std::array<int32_t, kFineGroupCount> maximums;
};

// A row's squared norm in stage 0 is stored rounded down to a multiple of this.
inline constexpr int32_t kNormStep = 8;
using BlockNorms = std::array<uint16_t, kLaneCount>;

// The sketches of a cluster's rows. The last tile is padded with copies of the last row.
struct ClusterSketches {
  // Returns up to max_tile_count tiles from first_tile on, as a cluster.
  ClusterSketches select_tiles(size_t first_tile, size_t max_tile_count) const {
    ClusterSketches tiles = *this;
    tiles.row_count = std::min(max_tile_count * kTileRowCount, row_count - first_tile * kTileRowCount);
    tiles.boxes += first_tile;
    tiles.tags += first_tile * kTileBlockCount;
    tiles.squared_norms += first_tile * kTileBlockCount;
    for (size_t stage = 0; stage < kStageCount; ++stage) {
      tiles.groups[stage] += first_tile * kTileBlockCount * get_stored_group_count(stage);
    }
    return tiles;
  }

  size_t row_count = 0;
  const TileBox* boxes = nullptr;
  const Lanes<uint32_t>* tags = nullptr;  // What identifies each row to the caller.
  const BlockNorms* squared_norms = nullptr;
  // For each stage and block, the groups that the stage adds. Fine coordinates and residual norms are biased.
  // The stages follow each other in memory.
  std::array<const Lanes<int32_t>*, kStageCount> groups{};
  std::array<int32_t, kStageCount> level_shifts{};
  std::array<float, kStageCount> max_errors{};
  std::array<float, kStageCount> max_level_norms{};  // Of the coordinates that a stage adds.
};

// The reusable memory of Kernels::filter_cluster, and its output.
struct FilterWorkspace {
  // A pair is a query and some blocks. Its low bits are the bytes from the first SketchPanel to the query's
  // lane.
  static constexpr int kBlockShift = 24;
  static constexpr size_t kMaxPanelCount = 32;
  static_assert(kMaxPanelCount * sizeof(SketchPanel) < size_t{1} << kBlockShift);

  static uint32_t get_query_offset(uint32_t pair) { return pair & ((uint32_t{1} << kBlockShift) - 1); }
  static size_t get_query(uint32_t pair) {
    const uint32_t offset = get_query_offset(pair);
    return offset / sizeof(SketchPanel) * kLaneCount + offset % sizeof(SketchPanel) / sizeof(int32_t);
  }

  PrefetchStream stream;  // Optional input: what to read meanwhile.

  // The input of each stage, and then the pairs that remain.
  std::array<std::vector<uint32_t>, kStageCount + 1> pairs;
  std::vector<uint32_t> run_ends;  // Of the current stage: where the pairs of each block end.
  // The dot products so far, which a stage passes on to the next, and where each pair has them.
  std::vector<Lanes<int32_t>> sums;
  std::array<std::vector<uint32_t>, kStageCount + 1> sum_indexes;
  std::vector<uint16_t> row_masks;  // The output of the latest stage: one bit per row that remains.

  // Output: the pairs that no bound has ruled out. The vectors may be longer than candidate_count.
  size_t candidate_count = 0;
  std::vector<uint32_t> candidate_tags;
  std::vector<uint32_t> candidate_queries;  // Panel index * kLaneCount + lane.
  // The pairs of a block and a query that entered each stage. They accumulate over calls.
  std::array<uint64_t, kStageCount> block_pair_counts{};
};

}  // namespace driftless
