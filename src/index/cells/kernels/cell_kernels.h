// The inner loops of a search in model format 3. Every instruction set finds the same rows and scores.
//
// They narrow a batch of partitions down in four stages, each of which bounds a row's score from above:
//   1. the query's norm in the cell, plus the weights of the terms that occur in the tile;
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
  std::array<int32_t, kMaxCellCount> coordinate_sums;
  std::array<float, kMaxCellCount> norms;
  uint8_t best_cell = 0;                           // It has the greatest norm.
  std::array<uint8_t, kMaxCellCount> line_counts;  // The coordinates for a group's later lines are zero.
};

// No row's coordinates score more in that cell.
inline int32_t bound_cell_score(const ProjectedQuery& query, const Partition& partition, size_t cell) {
  return static_cast<int32_t>(query.norms[cell] * partition.max_norm) + 2;
}

// Returns a bit for each word of 64 tiles that has slots of the range.
inline uint32_t get_words(const CellRange& range) {
  return (2U << (range.get_end_tile() - 1) / kWordTileCount) - (1U << range.first_tile / kWordTileCount);
}

// A search's view of one partition.
struct PartitionScan {
  const Partition* partition;
  uint32_t layout_index;  // In Search::layouts.
  int32_t max_score;
  int32_t max_dense_score;
  int32_t term_score;  // Of all terms that occur in the partition.
  int32_t priority;
  const uint8_t* word_weights;                          // See WordWeights::get_weights().
  std::array<uint32_t, kMaxQueryTermCount> references;  // To the posting list of each of the query's terms.
  uint16_t partition_index;
  uint16_t possible_terms;  // A bit for each term that may occur in a word that can reach the limit.
  bool is_masked;           // Only the slots of its BatchPartition::mask are searched.
};

struct TileCandidate {
  const CellRange* range;
  uint16_t batch_index;
  uint16_t tile;
  float query_cosine;  // Of the query's angle to the center, rounded up.
  int32_t center_score;
  int32_t term_score;  // Of all terms that occur in the tile.
};

// Some rows of one tile.
struct RowCandidates {
  std::array<uint8_t, kTileRowCount> weights;  // Of each row's terms.
  LaneMask lanes;
  const int8_t* coordinates;
  const PartitionScan* scan;
  uint32_t first_element;
  uint8_t cell;
  uint8_t axis_count;
  uint16_t tile;
  int32_t center_score;
};

struct SlotMatch {
  const PartitionScan* scan;
  uint32_t element;
  int32_t score;
  Slot slot;
};

// The part of a ScanWorkspace that cell searches use. Most of it is never touched.
struct CellWorkspace;

struct CellKernels {
  // Completes projected from its query, whose code has no component -128.
  void (*project_query)(const CellAxes& axes, ProjectedQuery& projected);
  // Adds weight to the elements of weights whose bit is set. Their count is a multiple of 64.
  void (*add_term_weight)(const uint8_t* bits, uint8_t weight, std::span<uint8_t> weights);
  // Runs stages 1 and 2 on up to kMaxBatchSize partitions, and sets the workspace's tiles. With a
  // best_tile_count, it may omit those that are not among that many with the best centers and terms.
  void (*select_tiles)(std::span<const PartitionScan> scans, const ProjectedQuery& query, int32_t min_score,
                       std::optional<size_t> best_tile_count, CellWorkspace& workspace);
  // Runs stage 3 on some of those tiles, which are ordered by their batch_index, and appends to rows.
  void (*select_rows)(std::span<const TileCandidate> tiles, const ProjectedQuery& query, int32_t min_score,
                      CellWorkspace& workspace, std::vector<RowCandidates>& rows);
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
  static constexpr size_t kMaxBatchSize = 12;
  // Stage 3 takes this many tiles at a time, so that its lists stay in the cache.
  static constexpr size_t kChunkTileCount = 255;
  static constexpr size_t kMaxQuadCount = 1024;
  // Each cell may begin within a group. A list also has room for an element that is written and not kept.
  static constexpr size_t kMaxGroupCount =
      kMaxBatchSize * (kMaxPartitionTileCount / kGroupTileCount + kMaxCellCount) + 1;

  // The query's postings in one partition.
  struct BatchPartition {
    alignas(64) std::array<uint8_t, kMaxPartitionTileCount> tile_weights;
    // By word and term: the tiles that have the term, if its list is a tile map.
    std::array<std::array<uint64_t, kMaxQueryTermCount>, kMaxPartitionWordCount> tiles;
    BlockMask mask;
    std::array<PostingList, kMaxQueryTermCount> lists;
    uint32_t listed_terms;  // A bit for each term with a slot list.
    const PartitionScan* scan;
  };
  struct GroupCandidate {
    const CacheLine* group;
    const CellRange* range;
    uint16_t batch_index;
    uint16_t first_tile;
    uint16_t lanes;
  };
  struct alignas(64) GroupScores {
    std::array<int32_t, kGroupTileCount> center_scores;
    std::array<float, kGroupTileCount> query_cosines;
  };
  // A tile of a chunk.
  struct TileState {
    alignas(64) std::array<uint8_t, kTileRowCount> weights;  // Of each row's terms that have been read.
    std::array<uint8_t, kTileRowCount> min_weights;          // What each row needs from all terms.
  };
  struct LiveTile {
    LaneMask lanes;
    uint16_t chunk_index;
    uint16_t unread_terms;  // A bit for each.
    uint8_t unread_weight;
  };
  // One term in one tile of a chunk.
  struct TilePosting {
    const uint8_t* address;  // Of its word's codes, and later of its lanes.
    uint8_t code_count;
    uint8_t code;  // At first its index.
    uint8_t weight;
    uint16_t chunk_index;
  };
  struct QuadCandidate {
    const int8_t* coordinates;
    uint32_t tile_index;
    uint32_t first_lane;
  };

  explicit CellWorkspace(InstructionSet instruction_set) : kernels(get_cell_kernels(instruction_set)) {
    chunk_indexes.fill(kChunkTileCount);
  }

  const CellKernels& kernels;
  std::array<BatchPartition, kMaxBatchSize> partitions;
  std::array<GroupCandidate, kMaxGroupCount> groups;
  std::array<GroupScores, kMaxGroupCount> group_scores;
  size_t group_count = 0;
  std::array<TileCandidate, kMaxBatchSize * kMaxPartitionTileCount> tiles;
  size_t tile_count = 0;
  std::array<TilePosting, kChunkTileCount * kMaxQueryTermCount + 1> postings;
  // The last element takes the postings of tiles outside the chunk.
  std::array<TileState, kChunkTileCount + 1> tile_states;
  std::array<LiveTile, kChunkTileCount + 1> live_tiles;
  std::array<uint8_t, kMaxPartitionTileCount> chunk_indexes;  // By tile. kChunkTileCount between uses.
  std::array<QuadCandidate, kMaxQuadCount + kTileQuadCount> quads;
  size_t quad_count = 0;
};

}  // namespace driftless
