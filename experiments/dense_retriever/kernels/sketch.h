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
// product of a query's q and a row's x from above. The row keeps four bits b per axis and a step s per stage.
// They give the levels n = s * (b - 7.5), with x = m * n + e for a multiplier m per axis. The query keeps
// bytes a and a shift h per stage, with m * q = a / 2^h + r. By Cauchy-Schwarz,
// q . x <= a . n / 2^h + |r| * |n| + |q| * |e|. The cluster knows the largest |n|, and each row its |e|.
#pragma once

#include <algorithm>
#include <numeric>

#include "index/dense/kernels/query_panel.h"

namespace driftless {

inline constexpr float kSketchScale = 2;

// Stage 0 compares these groups of bytes: its coordinates, and then the residual norm.
inline constexpr size_t kHeadGroupCount = 4;

// The coordinates that each stage adds. Two groups of packed ones share 32 bits, the first in the low bits of
// each byte.
inline constexpr std::array<size_t, 4> kStageAxisCounts = {kHeadGroupCount * kGroupSize - 1, 16, 32, 40};
inline constexpr size_t kStageCount = kStageAxisCounts.size();
inline constexpr size_t kFirstPackedStage = 2;

// Returns the index of a stage's first coordinate.
constexpr size_t get_first_axis(size_t stage) {
  return std::accumulate(kStageAxisCounts.begin(), kStageAxisCounts.begin() + stage, size_t{0});
}
inline constexpr size_t kAxisCount = get_first_axis(kStageCount);
inline constexpr size_t kFineAxisCount = get_first_axis(kFirstPackedStage);

// The largest b, and the largest s.
inline constexpr int kMaxPackedValue = 15;

// Each stage but the first ends with one more group, its trailer. These are its bytes.
enum TrailerByte : uint8_t {
  kResidualByte,
  kPackingErrorByte,  // A row has |e| * kErrorScale, and a query |q| / kErrorScale, both rounded up.
  // A query has -kNormBase and -1. A row has a number in that base: at most half its squared norm. A packed
  // stage adds up to kNormExcess, so that s is in the lowest four bits.
  kHighNormByte,
  kLowNormByte,
};
inline constexpr float kErrorScale = 4;
inline constexpr int32_t kNormBase = 128;
inline constexpr int32_t kNormExcess = kMaxPackedValue + 1;

// Larger than any sketch distance. It keeps a stage from ruling anything out where a norm does not fit its
// byte, as only for codes far beyond unit length.
inline constexpr float kUnboundedError = 1e4F;

// These return the vectors per block that a stage adds in memory, and that the earlier stages take.
constexpr size_t get_stored_group_count(size_t stage) {
  return kStageAxisCounts[stage] / (stage < kFirstPackedStage ? kGroupSize : 2 * kGroupSize) + 1;
}
constexpr size_t get_first_stored_group(size_t stage) {
  size_t group = 0;
  for (size_t earlier = 0; earlier < stage; ++earlier) {
    group += get_stored_group_count(earlier);
  }
  return group;
}

// A block is kLaneCount rows, one per vector lane. A tile is kSketchTileBlockCount blocks.
inline constexpr size_t kSketchTileBlockCount = 4;
inline constexpr size_t kSketchTileRowCount = kSketchTileBlockCount * kLaneCount;
// A chunk is the tiles that go through the stages together. Two chunks fit the second-level cache.
inline constexpr size_t kMaxChunkTileCount = 64;

constexpr size_t get_tile_count(size_t row_count) {
  return (row_count + kSketchTileRowCount - 1) / kSketchTileRowCount;
}

// A cluster's directions are the axes of stage 0, its center, and the other axes.
inline constexpr size_t kCenterDirection = kStageAxisCounts[0];
inline constexpr size_t kDirectionCount = kAxisCount + 1;

constexpr size_t get_first_direction(size_t stage) {
  return stage == 0 ? 0 : get_first_axis(stage) + 1;
}

struct alignas(64) ClusterAxes {
  // A coordinate is scale * (direction . code - center_product), with kSketchScale included in the scale.
  std::array<float, kDirectionCount> scales;
  std::array<int32_t, kDirectionCount> center_products;
  std::array<int32_t, kDirectionCount> biased_center_products;  // With the center as a BiasedCode.
  std::array<float, kAxisCount - kFineAxisCount> multipliers;
  float first_offset;  // Added to the first coordinate, so that its range suits a signed byte.
  // Maximums over the cluster's rows.
  std::array<float, kStageCount> max_errors;
  std::array<float, kStageCount> max_level_norms;  // Of the coordinates that a stage adds.
  std::array<Code, kDirectionCount> directions;
};

// A box bounds one group of bytes: the first coordinates, and then the residual norm of stage 0. The other
// coordinates span nearly their whole range in every tile.
inline constexpr int32_t kBoxCoordinateBits = 0xFFFFFF;

// The range of each of those over the rows of a tile, as signed bytes.
struct TileBox {
  int32_t minimums;
  int32_t maximums;
};

// A row's squared norm in stage 0 is stored rounded down to a multiple of this.
inline constexpr int32_t kNormStep = 8;
using BlockNorms = std::array<uint16_t, kLaneCount>;

struct RowSketch {
  // The row's lane of each vector of its block, in the order of the stages. Fine coordinates and residual
  // norms are biased.
  std::array<int32_t, get_first_stored_group(kStageCount)> groups;
  uint16_t squared_norm;  // An element of BlockNorms.
};

// The sketches of a chunk: consecutive arrays, in the order in which a search reads them. The last tile is
// padded with copies of the last row. It does not own the memory.
class SketchChunk {
 public:
  using Line = Lanes<int32_t>;

  // Returns at least the lines that any division of tile_count tiles into chunks takes.
  static constexpr size_t get_max_line_count(size_t tile_count) {
    return tile_count * (1 + kSketchTileBlockCount / 2 +
                         kSketchTileBlockCount * (get_first_stored_group(kStageCount) + 1));
  }

  SketchChunk(Line* lines, size_t row_count)
      : lines_(lines), row_count_(row_count), tile_count_(driftless::get_tile_count(row_count)) {}

  size_t get_row_count() const { return row_count_; }
  size_t get_tile_count() const { return tile_count_; }
  size_t get_block_count() const { return tile_count_ * kSketchTileBlockCount; }

  TileBox* get_boxes() const { return reinterpret_cast<TileBox*>(lines_); }
  BlockNorms* get_norms() const {
    constexpr size_t kLineBoxCount = sizeof(Line) / sizeof(TileBox);
    return reinterpret_cast<BlockNorms*>(lines_ + (tile_count_ + kLineBoxCount - 1) / kLineBoxCount);
  }
  // For each block, the groups that the stage adds.
  Line* get_groups(size_t stage) const {
    return reinterpret_cast<Line*>(get_norms() + get_block_count()) +
           get_block_count() * get_first_stored_group(stage);
  }
  // For each block, what identifies its rows to the caller.
  Line* get_tags() const { return get_groups(kStageCount); }
  std::span<Line> get_lines() const { return {lines_, get_tags() + get_block_count()}; }

 private:
  Line* lines_;
  uint32_t row_count_;
  uint32_t tile_count_;
};

}  // namespace driftless
