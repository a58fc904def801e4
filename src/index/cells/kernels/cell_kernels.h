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
#include "index/cells/layout/range_summary.h"
#include "index/cells/scan/ranked_index.h"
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
inline int32_t bound_cell_score(const ProjectedQuery& query, float max_norm, size_t cell) {
  return static_cast<int32_t>(query.norms[cell] * max_norm) + 2;
}

// The weight that a row needs from its terms, in each cell. Limiting that to a byte may keep a row too many.
using CellWeights = std::array<uint8_t, kMaxCellCount>;

struct ConeScores {
  std::array<int32_t, kGroupTileCount> center_scores;
  std::array<int32_t, kGroupTileCount> max_scores;
};

// A level is a score in one byte. A greater score never has a lower level.
inline constexpr int kScoreLevelShift = 8;
inline constexpr int32_t kMaxScoreLevel = UINT8_MAX;
inline uint8_t get_score_level(int32_t score) {
  return std::clamp(score >> kScoreLevelShift, 0, kMaxScoreLevel);
}

// Some cell ranges of one layout.
struct RangeSource {
  std::span<const RangeSummary> summaries;
  const uint8_t* word_weights;  // Of the layout's first partition. See WordWeights::get_weights().
  uint32_t layout_index;        // In Search::layouts.
};

// One of those.
struct SearchRange {
  SearchRange() {}  // NOLINT(modernize-use-equals-default): a vector would then zero each new element.
  SearchRange(const RangeSource& range_source, const RangeSummary& range_summary)
      : source(&range_source), summary(&range_summary) {}

  const uint8_t* get_word_weights() const {
    return source->word_weights + summary->partition_index * kMaxPartitionWordCount;
  }

  const RangeSource* source;
  const RangeSummary* summary;
};

// The bounds of a range's words.
struct RangeWords {
  RangeWords() {}  // NOLINT(modernize-use-equals-default): a vector would then zero each new element.

  ConeScores dense_scores;  // By word of the partition.
  SearchRange range;
  uint32_t words;    // A bit for each that can reach the limit.
  int32_t estimate;  // Of their best score. It only orders the work.
};

// A small layout has a few rows of every cell. By their cells alone, such layouts would always come first.
inline int32_t get_size_penalty(const RangeSummary& summary) {
  constexpr int32_t kScorePerHalving = 500;
  const uint32_t slot_count =
      (summary.end_tile - summary.first_tile) * kTileRowCount / (summary.is_mixed() ? kMaxCellCount : 1);
  return kScorePerHalving * (std::countl_zero(std::min<uint32_t>(kWordSlotCount, slot_count)) -
                             std::countl_zero(uint32_t{kWordSlotCount}));
}

// The words that a batch reads in one partition.
struct PartitionScan {
  PartitionScan() {}  // NOLINT(modernize-use-equals-default): a vector would then zero each new element.

  const Partition* partition;
  std::span<RangeWords> ranges;  // Ascending.
  uint32_t layout_index;
  uint16_t partition_index;
  uint16_t word_mask;  // A bit for each of their words that can reach the limit.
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

// A row of a partition that is scored without the other rows of its tile.
struct ListedRow {
  uint32_t index;  // The caller's.
  Slot slot;
  uint8_t level;  // Of its word.
};

// Such a row, with the terms that its tile may have.
struct WeighedRow {
  uint32_t index;
  uint16_t terms;  // A bit for each.
  uint8_t weight;  // Of those terms.
  static_assert(kMaxQueryTermCount <= 8 * sizeof(terms));
};

struct SlotMatch {
  const PartitionScan* scan;
  uint32_t element;
  int32_t score;
};

// In a mask with up to this many tiles, the positions of other tiles are skipped with vector instructions.
inline constexpr size_t kMaxSparseMaskTileCount = 384;

// The part of a ScanWorkspace that cell searches use. Most of it is never touched.
struct CellWorkspace;

struct CellKernels {
  // Completes projected from its query, whose code has no component -128.
  void (*project_query)(const CellAxes& axes, ProjectedQuery& projected);
  // Adds weight to the elements of weights whose bit is set. Their count is a multiple of 64.
  void (*add_term_weight)(const uint8_t* bits, uint8_t weight, std::span<uint8_t> weights);
  // max_norm is that of any row.
  CellWeights (*compute_cell_weights)(const ProjectedQuery& query, float max_norm, int32_t min_score);
  // Appends the ranges with a word that has the weight of their cell, in their order.
  void (*select_ranges)(const RangeSource& source, const ProjectedQuery& query,
                        const CellWeights& cell_weights, std::vector<SearchRange>& ranges);
  // Sets an estimate of each range's best score.
  void (*estimate_ranges)(std::span<const SearchRange> ranges, const ProjectedQuery& query,
                          RankedIndex* ranking);
  // Replaces words by those of the ranges that can reach min_score, in their order.
  void (*select_words)(std::span<const SearchRange> ranges, const ProjectedQuery& query, int32_t min_score,
                       std::vector<RangeWords>& words);
  // Removes the words that no longer reach min_score.
  void (*retain_words)(std::span<RangeWords> ranges, int32_t min_score);
  // Raises the level of each word of some ranges to that of its bound. They lie in a layout with those
  // first_tiles, and levels has kMaxPartitionWordCount more elements than that has words.
  void (*compute_word_levels)(std::span<const SearchRange> ranges, const uint32_t* first_tiles,
                              const ProjectedQuery& query, uint8_t* levels);
  // Appends the indexes of the levels from min_level to max_level. It reads whole cache lines of them.
  void (*select_levels)(std::span<const uint8_t> levels, uint8_t min_level, uint8_t max_level,
                        std::vector<uint32_t>& indexes);
  // Runs stage 1 on single rows in the words of scan.word_mask, whose levels include word_weights. Returns
  // how many it has written to weighed_rows, which has room for all.
  size_t (*weigh_rows)(const PartitionScan& scan, std::span<const ListedRow> rows,
                       const uint8_t* word_weights, const ProjectedQuery& query, int32_t min_score,
                       WeighedRow* weighed_rows);
  // Removes the positions that the condition rejects.
  void (*restrict_mask)(const BlockCondition& condition, BlockMask& mask);
  // Runs stages 1 and 2 on up to kMaxBatchSize partitions with up to kMaxWordCount words, and sets the
  // workspace's groups.
  void (*select_tiles)(std::span<const PartitionScan> scans, const ProjectedQuery& query, int32_t min_score,
                       CellWorkspace& workspace);
  // Keeps about tile_count of the tiles of those groups: the ones with the best centers and terms.
  void (*retain_best_tiles)(size_t tile_count, CellWorkspace& workspace);
  // Starts to load what stage 3 reads first. The groups must not change afterwards.
  void (*prepare_rows)(const ProjectedQuery& query, CellWorkspace& workspace);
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
  static constexpr size_t kMaxChunkTileCount = kChunkTileCount + kWordTileCount;
  static constexpr size_t kMaxQuadCount = 1024;
  // In a mixed partition, each cell may begin within a group. A list also has room for an element that is
  // written and not kept.
  static constexpr size_t kMaxGroupCount =
      kMaxWordCount * kWordTileCount / kGroupTileCount + kMaxBatchSize * kMaxCellCount + 1;

  // Each row of a tile of a chunk has a budget: the least weight of the tile's terms that it must not lack,
  // up to 255. Each term that it lacks is subtracted, down to zero.
  struct alignas(64) TileBudgets : std::array<uint8_t, kTileRowCount> {};
  // A word in which some tile has passed stage 1.
  struct WordState {
    alignas(64) std::array<uint8_t, kWordTileCount> tile_weights;  // Of the terms that occur in each tile.
    std::array<uint8_t, kWordTileCount> state_offsets;             // Of each live tile, in `budgets`.
    const PartitionScan* scan;
    uint64_t live_tiles;
    float max_norm;
    uint16_t word;
    uint16_t batch_index;
    TileBudgets* budgets;
    size_t end_group;                                     // In `groups`, after its last one with lanes.
    std::array<uint64_t, kMaxQueryTermCount> term_tiles;  // The tiles that have each term.
  };
  // Some tiles of one group and range.
  struct GroupCandidate {
    const CacheLine* cones;
    uint16_t lanes;
    uint16_t word_index;  // In `words`.
    uint8_t first_tile;   // In the word.
    uint8_t cell;
    uint8_t range_index;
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
  alignas(64) std::array<ConeScores, kMaxGroupCount> group_scores;
  std::array<TileBudgets, kMaxChunkTileCount> budgets;
  std::array<TileBudgets, kMaxChunkTileCount> initial_budgets;
  std::array<uint32_t, kMaxChunkTileCount> tile_groups;  // In `groups`.
  std::array<WordState*, kMaxWordCount + 1> live_words;
  std::span<WordState*> first_chunk;  // Of live_words.
  std::array<QuadCandidate, kMaxQuadCount + kTileQuadCount> quads;
  size_t word_count = 0;
  size_t group_count = 0;
  size_t live_word_count = 0;
  // What entered stages 1 to 4 in the last call that ran each.
  size_t weighed_tile_count = 0;
  size_t bounded_group_count = 0;
  size_t tile_count = 0;
  size_t quad_count = 0;
};

}  // namespace driftless
