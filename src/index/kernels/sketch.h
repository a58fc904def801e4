// Sketches: 64 bytes per code, whose distances bound the distances between codes from below.
//
// A cluster has nearly orthonormal axes P, scaled so that |Px| <= |x|. The map from x to Px followed by the
// residual norm sqrt(|x|^2 - |Px|^2) never increases a distance, for any prefix of the axes. Neither does
// clamping. Rounding to bytes moves a sketch by an error that is measured when it is made. So by the triangle
// inequality, a row is farther from a query than d if their sketches are farther apart than
// kSketchScale * d + the row's error + the query's error.
//
// Rows keep most coordinates of the last stage in four bits. That changes the dot product of two sketches by
// at most the norm of the row's change times the norm of the query's coordinates there (Cauchy-Schwarz). The
// two norms share one more byte position, so the dot product itself adds their product.
#pragma once

#include <vector>

#include "index/kernels/query_panel.h"

namespace driftless {

// Stage s compares the first kStageGroupCounts[s] groups of bytes. The last of those bytes holds the residual
// norm, and the stage skips the residual norms of earlier stages. Other bytes are coordinates, except one.
inline constexpr std::array<size_t, 3> kStageGroupCounts = {4, 8, 23};
inline constexpr size_t kStageCount = kStageGroupCounts.size();
inline constexpr size_t kLastStage = kStageCount - 1;
inline constexpr size_t kSketchGroupCount = kStageGroupCounts.back();
inline constexpr size_t kSketchBytes = kSketchGroupCount * kGroupSize;
inline constexpr size_t kAxisCount = kSketchBytes - kStageCount - 1;
inline constexpr float kSketchScale = 2;

// The groups that rows store in four bits: all that the last stage adds, but its last.
inline constexpr size_t kFirstPackedGroup = kStageGroupCounts[kLastStage - 1];
inline constexpr size_t kPackedGroupCount = kSketchGroupCount - 1 - kFirstPackedGroup;
// Here a row has twice the norm of its packing error, and a query half the norm of those coordinates.
inline constexpr size_t kPackingErrorByte = kSketchBytes - 2;

constexpr size_t get_first_group(size_t stage) {
  return stage == 0 ? 0 : kStageGroupCounts[stage - 1];
}
// Returns the vectors per block that a stage adds in memory.
constexpr size_t get_stored_group_count(size_t stage) {
  return stage == kLastStage ? kPackedGroupCount / 2 + 1 : kStageGroupCounts[stage] - get_first_group(stage);
}
constexpr size_t get_residual_byte(size_t stage) {
  return kStageGroupCounts[stage] * kGroupSize - 1;
}

// A block is kLaneCount rows, one per vector lane, and a tile is kTileBlockCount blocks.
inline constexpr size_t kTileBlockCount = 4;
inline constexpr size_t kTileRowCount = kTileBlockCount * kLaneCount;

constexpr size_t get_tile_count(size_t row_count) {
  return (row_count + kTileRowCount - 1) / kTileRowCount;
}

struct ClusterAxes {
  std::array<BiasedCode, kAxisCount> directions;
  // A coordinate is scale * (direction . code), with kSketchScale included.
  std::array<float, kAxisCount> scales;
};

// The sketches of the codes of one QueryPanel in one cluster.
struct SketchPanel {
  std::array<Lanes<int32_t>, kSketchGroupCount> groups;  // Signed bytes.
  // The last group of each stage as later stages use it, with the residual norm zeroed.
  std::array<Lanes<int32_t>, kStageCount> masked_groups;
  std::array<Lanes<int32_t>, kStageCount> squared_norms;
  // The squared norm, plus the term that removes the rows' bias from a distance.
  std::array<Lanes<int32_t>, kStageCount> offsets;
  std::array<Lanes<float>, kStageCount> errors;  // Upper bounds of the norm of the rounding error.

  // Set by Kernels::filter_cluster.
  std::array<Lanes<int32_t>, kStageCount> min_scores;
  Lanes<int32_t> max_box_distances;
};

inline constexpr size_t kBoxGroupCount = kStageGroupCounts[0];

// The range of each first-stage byte over the rows of a tile, as signed bytes.
struct TileBox {
  std::array<int32_t, kBoxGroupCount> minimums;
  std::array<int32_t, kBoxGroupCount> maximums;
};

// A row's squared sketch norm is stored rounded down to a multiple of this, and saturates.
inline constexpr int32_t kNormStep = 8;
using BlockNorms = std::array<uint16_t, kLaneCount>;

// Four bits n stand for the biased byte n * step + offset. Both are repeated to fill 32 bits.
struct GroupPacking {
  uint32_t steps = 0;    // 16 bits each.
  uint32_t offsets = 0;  // 8 bits each.
};

// The sketches of a cluster's rows. The last tile is padded with copies of the last row.
struct ClusterSketches {
  size_t row_count = 0;
  const TileBox* boxes = nullptr;
  const Lanes<uint32_t>* tags = nullptr;  // What identifies each row to the caller.
  // For each stage and block, the groups that the stage adds, as biased bytes. Two packed groups share a
  // vector, with the first in the low bits.
  std::array<const Lanes<int32_t>*, kStageCount> groups{};
  std::array<const BlockNorms*, kStageCount> squared_norms{};
  std::array<float, kStageCount> max_errors{};
  std::array<GroupPacking, kPackedGroupCount> packings{};
};

// The reusable memory of Kernels::filter_cluster, and its output.
struct FilterWorkspace {
  // The queries that remain for one tile or block: a range of query_offsets.
  struct QueryList {
    uint32_t block = 0;
    uint32_t begin = 0;
    uint32_t count = 0;
  };

  static size_t get_query(uint32_t offset) {
    return offset / sizeof(SketchPanel) * kLaneCount + offset % sizeof(SketchPanel) / sizeof(int32_t);
  }

  // The input of each stage. An offset is in bytes, from the first SketchPanel to the query's lane.
  std::array<std::vector<uint32_t>, kStageCount> query_offsets;
  std::array<std::vector<QueryList>, kStageCount> lists;
  std::vector<uint16_t> row_masks;  // The output of the latest stage.

  // Output: the pairs that no bound has ruled out. The vectors may be longer than candidate_count.
  size_t candidate_count = 0;
  std::vector<uint32_t> candidate_tags;
  std::vector<uint32_t> candidate_queries;  // Panel index * kLaneCount + lane.
  // The pairs of a block and a query that entered each stage. They accumulate over calls.
  std::array<uint64_t, kStageCount> block_pair_counts{};
};

}  // namespace driftless
