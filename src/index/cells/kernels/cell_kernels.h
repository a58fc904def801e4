// The inner loops of a search in model format 3. Every instruction set finds the same rows and scores.
//
// They select the words of 64 tiles whose cone and terms can reach the limit, and then narrow a batch of
// those down in four stages, each of which bounds a row's score from above:
//   1. the best score in the word's cone, plus the weights of the terms that occur in the tile;
//   2. the best score in the tile's cone, plus the same weights;
//   3. the best score in the narrower cone of the row's quad, plus the weights of the terms that the row has;
//   4. the exact score.
// A stage lists its survivors for the whole batch and prefetches what the next one reads, so that cache
// misses overlap.
#pragma once

#include <vector>

#include "index/cells/filter/filter_index.h"
#include "index/cells/layout/partition.h"
#include "index/instruction_set.h"

namespace driftless {

// A query with its coordinates in every cell.
struct ProjectedQuery {
  CellQuery query;  // With its terms ordered by falling weight.
  std::array<CellCoordinates, kMaxCellCount> coordinates;
  std::array<int32_t, kMaxCellCount> product_offsets;  // What the instruction set adds to each dot product.
  std::array<float, kMaxCellCount> norms;
  std::array<float, kMaxCellCount> inverse_norms;  // Divided by TileCone::kInverseNormScale.
  uint8_t best_cell = 0;                           // It has the greatest norm.
  std::array<uint8_t, kMaxCellCount> line_counts;  // The coordinates for a cone block's later lines are zero.
};

// No row's coordinates score more in that cell.
inline int32_t bound_cell_score(const ProjectedQuery& query, const Partition& partition, size_t cell) {
  return static_cast<int32_t>(query.norms[cell] * partition.max_norm) + 2;
}

// A level is a score in one byte. A greater score never has a lower level.
inline constexpr int kScoreLevelShift = 8;
inline constexpr int32_t kMaxScoreLevel = UINT8_MAX;
inline uint8_t get_score_level(int32_t score) {
  return std::clamp(score >> kScoreLevelShift, 0, kMaxScoreLevel);
}

// A search's view of one cell range, or of a whole mixed partition.
struct RangeBound {
  const Partition* partition;
  const uint8_t* word_weights;  // Of the partition. See WordWeights::get_weights().
  uint32_t layout_index;        // In Search::layouts.
  uint16_t partition_index;
  uint16_t range_index;
  int32_t max_score;
  int32_t estimate;  // Of its best score. It only orders the work.
};

// The same for the part of one word that lies in it.
struct WordBound {
  const RangeBound* range;
  uint32_t word;
  int32_t max_dense_score;
  int32_t max_score;
  int32_t estimate;
};

// The words that a batch reads in one partition.
struct PartitionScan {
  PartitionScan() {}  // NOLINT(modernize-use-equals-default): a vector would then zero each new element.

  const Partition* partition;
  std::span<const WordBound> words;  // Ascending.
  uint32_t layout_index;
  uint16_t partition_index;
  uint16_t word_mask;  // A bit for each of those words that can reach the limit.
  bool is_masked;      // Only the slots of its element of CellWorkspace::masks are searched.
  std::array<PostingList, kMaxQueryTermCount> lists;  // By term. Empty unless those words may have it.
};

// Some rows of one tile.
struct RowCandidates {
  RowCandidates() {}  // NOLINT(modernize-use-equals-default): a vector would then zero each new element.

  std::array<uint8_t, kTileRowCount> weights;  // Of each row's terms.
  LaneMask lanes;
  const int8_t* coordinates;
  const PartitionScan* scan;
  uint32_t first_element;
  uint8_t cell;
  uint8_t axis_count;
  uint16_t tile;
  int32_t center_score;
  int32_t max_dense_score;
};

struct SlotMatch {
  const PartitionScan* scan;
  uint32_t element;
  int32_t score;
};

// The part of a ScanWorkspace that cell searches use. Most of it is never touched.
struct CellWorkspace;

struct CellKernels {
  // Completes projected from its query, whose code has no component -128.
  void (*project_query)(const CellAxes& axes, ProjectedQuery& projected);
  // Adds weight to the elements of weights whose bit is set. Their count is a multiple of 64.
  void (*add_term_weight)(const uint8_t* bits, uint8_t weight, std::span<uint8_t> weights);
  // Appends the words of the ranges that can reach min_score, in their order.
  void (*select_words)(std::span<const RangeBound> ranges, const ProjectedQuery& query, int32_t min_score,
                       std::vector<WordBound>& words);
  // Sets the level of the bound of each word of a layout, and may overwrite kMaxPartitionWordCount more. It
  // skips the partitions that are null. weights are from WordWeights::get_weights() for the first.
  void (*compute_word_levels)(std::span<const Partition* const> partitions, const uint8_t* weights,
                              const ProjectedQuery& query, uint8_t* levels);
  // Appends the indexes of the levels from min_level to max_level. It reads whole cache lines of them.
  void (*select_levels)(std::span<const uint8_t> levels, uint8_t min_level, uint8_t max_level,
                        std::vector<uint32_t>& indexes);
  // Runs stages 1 and 2 on up to kMaxBatchSize partitions with up to kMaxWordCount words, and sets the
  // workspace's groups.
  void (*select_tiles)(std::span<const PartitionScan> scans, const ProjectedQuery& query, int32_t min_score,
                       CellWorkspace& workspace);
  // Keeps about tile_count of the tiles of those groups: the ones with the best centers and terms.
  void (*retain_best_tiles)(size_t tile_count, CellWorkspace& workspace);
  // Runs stage 3 on those tiles, and appends to rows.
  void (*select_rows)(const ProjectedQuery& query, int32_t min_score, CellWorkspace& workspace,
                      std::vector<RowCandidates>& rows);
  // Orders rows by their centers and terms, and keeps the most promising rows of the first tile_count.
  void (*retain_best_rows)(size_t tile_count, std::vector<RowCandidates>& rows);
  // Runs stage 4 on tiles until they have max_quad_count quads, which is at most kMaxQuadCount. Returns how
  // many tiles it has scored.
  size_t (*score_rows)(std::span<const RowCandidates> rows, const ProjectedQuery& query, int32_t min_score,
                       size_t max_quad_count, CellWorkspace& workspace, std::vector<SlotMatch>& matches);
};

const CellKernels& get_cell_kernels(InstructionSet instruction_set);

extern const CellKernels kPortableCellKernels;
extern const CellKernels kAvx2CellKernels;
extern const CellKernels kAvx512CellKernels;

struct CellWorkspace {
  static constexpr size_t kMaxBatchSize = 24;
  static constexpr size_t kMaxWordCount = 256;
  static_assert(kMaxWordCount >= kMaxPartitionWordCount + kMaxUnmixedRangeCount);
  // Stage 3 takes whole words until it has this many tiles, so that their states stay in the cache.
  static constexpr size_t kChunkTileCount = 256;
  static constexpr size_t kMaxQuadCount = 1024;
  // In a mixed partition, each cell may begin within a group. A list also has room for an element that is
  // written and not kept.
  static constexpr size_t kMaxGroupCount =
      kMaxWordCount * kWordTileCount / kGroupTileCount + kMaxBatchSize * kMaxCellCount + 1;

  // A word in which some tile has passed stage 1.
  struct WordState {
    alignas(64) std::array<uint8_t, kWordTileCount> tile_weights;  // Of the terms that occur in each tile.
    std::array<uint8_t, kWordTileCount> state_offsets;             // Of each live tile, from first_state.
    const PartitionScan* scan;
    uint64_t live_tiles;
    uint16_t word;
    uint16_t batch_index;
    uint32_t first_state;
    std::array<uint64_t, kMaxQueryTermCount> term_tiles;  // The tiles that have each term.
  };
  // Some tiles of one group and range.
  struct GroupCandidate {
    const CacheLine* cones;
    const CellRange* range;
    uint16_t word_index;  // In `words`.
    uint16_t first_tile;  // In the word.
    uint16_t lanes;
  };
  struct alignas(64) ConeScores {
    std::array<int32_t, kGroupTileCount> center_scores;
    std::array<int32_t, kGroupTileCount> max_scores;
  };
  // A tile of a chunk. A row's loss is the weight of the tile's terms that it has been found to lack.
  struct TileLosses {
    alignas(64) std::array<uint8_t, kTileRowCount> losses;
    std::array<uint8_t, kTileRowCount> max_losses;  // With more, the row cannot reach the limit.
  };
  struct TileState {
    LaneMask lanes;
    uint32_t group_index;
  };
  struct QuadCandidate {
    const int8_t* coordinates;
    uint32_t tile_index;
    uint32_t first_lane;
  };

  explicit CellWorkspace(InstructionSet instruction_set) : kernels(get_cell_kernels(instruction_set)) {}

  const CellKernels& kernels;
  std::array<BlockMask, kMaxBatchSize> masks;  // By batch index.
  std::array<WordState, kMaxWordCount + 1> words;
  std::array<GroupCandidate, kMaxGroupCount> groups;  // Ordered by word and tile. Some may have no lanes.
  std::array<ConeScores, kMaxGroupCount> group_scores;
  std::array<TileLosses, kChunkTileCount + kWordTileCount> tile_losses;
  std::array<TileState, kChunkTileCount + kWordTileCount> tile_states;
  std::array<WordState*, kMaxWordCount> live_words;
  std::array<QuadCandidate, kMaxQuadCount + kTileQuadCount> quads;
  size_t word_count = 0;
  size_t group_count = 0;
  // What entered stages 1 to 4 in the last call that ran each.
  size_t weighed_tile_count = 0;
  size_t bounded_group_count = 0;
  size_t tile_count = 0;
  size_t quad_count = 0;
};

}  // namespace driftless
