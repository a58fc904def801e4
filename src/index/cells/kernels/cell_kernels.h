// The inner loops of a search in model format 3. Every instruction set finds the same rows and scores.
//
// They narrow a batch of partitions down in four stages, each of which bounds a row's score from above:
//   1. the query's norm in the cell, plus the weights of the terms that occur in the tile;
//   2. the best score in the tile's cone, plus the same weights;
//   3. the best score in the tile's cone, plus the weights of the terms that the row has;
//   4. the exact score.
// A stage lists its survivors for the whole batch and prefetches what the next one reads, so that cache
// misses overlap.
#pragma once

#include <vector>

#include "index/cells/layout/partition.h"
#include "index/instruction_set.h"

namespace driftless {

// A query with its coordinates in every cell.
struct ProjectedQuery {
  const int8_t* get_coordinates(size_t cell) const { return &coordinates[cell * axis_count]; }

  CellQuery query;
  uint32_t axis_count = 0;
  std::array<int8_t, kMaxCellCount * kMaxAxisCount> coordinates;
  std::array<int32_t, kMaxCellCount> coordinate_sums;
  std::array<float, kMaxCellCount> norms;
};

// No row's coordinates score more in that cell.
inline int32_t bound_cell_score(const ProjectedQuery& query, const Partition& partition, size_t cell) {
  return static_cast<int32_t>(query.norms[cell] * partition.max_norm) + 2;
}

// A search's view of one partition.
struct PartitionScan {
  const Partition* partition;
  uint32_t layout_index;  // In Search::layouts.
  int32_t max_score;
  float priority;
  std::array<uint32_t, kMaxQueryTermCount> references;  // To the posting list of each of the query's terms.
  // Both are null, or else only these tiles and slots are searched.
  const uint64_t* accepted_tiles;
  const LaneMask* accepted_lanes;
};

struct TileCandidate {
  const CellRange* range;
  uint16_t batch_index;
  uint16_t tile;
  int32_t max_dense_score;  // This score and the next leave out the terms.
  int32_t center_score;
  int32_t term_score;  // Of all terms that occur in the tile.
};

struct BlockCandidate {
  std::array<uint8_t, kBlockRowCount> weights;  // Of each row's terms.
  const CacheLine* block;
  const PartitionScan* scan;
  uint32_t first_element;
  int32_t center_score;
  uint16_t cell;
  uint16_t lanes;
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
  // Runs stages 1 and 2 on up to kMaxBatchSize partitions, and sets the workspace's tiles.
  void (*select_tiles)(std::span<const PartitionScan> scans, const ProjectedQuery& query, int32_t min_score,
                       CellWorkspace& workspace);
  // Runs stage 3 on some of those tiles, which are ordered by their batch_index, and appends to blocks.
  void (*select_blocks)(std::span<const TileCandidate> tiles, int32_t min_score, CellWorkspace& workspace,
                        std::vector<BlockCandidate>& blocks);
  // Runs stage 4 until there are min_match_count matches, and returns how many blocks it has scored.
  size_t (*score_blocks)(std::span<const BlockCandidate> blocks, const ProjectedQuery& query,
                         int32_t min_score, size_t min_match_count, std::vector<SlotMatch>& matches);
};

const CellKernels& get_cell_kernels(InstructionSet instruction_set);

extern const CellKernels kPortableCellKernels;
extern const CellKernels kAvx2CellKernels;
extern const CellKernels kAvx512CellKernels;

struct CellWorkspace {
  static constexpr size_t kMaxBatchSize = 8;
  // Stage 3 takes this many tiles at a time, so that its lists stay in the cache.
  static constexpr size_t kChunkTileCount = 128;

  struct WeightedList {
    PostingList list;
    uint8_t weight;
  };
  // The query's postings in one partition.
  struct BatchPartition {
    alignas(64) std::array<uint8_t, kMaxPartitionTileCount> tile_weights;
    // For each word, the tile maps that have it.
    std::array<std::array<PostingWord, kMaxQueryTermCount>, kMaxPartitionWordCount> words;
    std::array<std::array<uint8_t, kMaxQueryTermCount>, kMaxPartitionWordCount> word_weights;
    std::array<uint8_t, kMaxPartitionWordCount> word_counts;
    std::array<WeightedList, kMaxQueryTermCount> slot_lists;
    size_t slot_list_count;
    const PartitionScan* scan;
  };
  struct GroupCandidate {
    const CacheLine* group;
    const CellRange* range;
    uint16_t batch_index;
    uint16_t first_tile;
    uint16_t lanes;
  };
  // One term in one tile of a chunk.
  struct TilePosting {
    const uint8_t* address;  // Of its byte in the body, and later of its lane mask.
    uint8_t mask_distance;   // From that byte to the body's first mask.
    uint8_t weight;
    uint16_t chunk_index;
  };

  explicit CellWorkspace(InstructionSet instruction_set) : kernels(get_cell_kernels(instruction_set)) {
    chunk_indexes.fill(kChunkTileCount);
  }

  const CellKernels& kernels;
  std::array<BatchPartition, kMaxBatchSize> partitions;
  // Each cell may begin within a group. A list also has room for an element that is written and not kept.
  std::array<GroupCandidate, kMaxBatchSize*(kMaxPartitionTileCount / kBlockRowCount + kMaxCellCount) + 1>
      groups;
  size_t group_count = 0;
  std::array<TileCandidate, kMaxBatchSize * kMaxPartitionTileCount> tiles;
  size_t tile_count = 0;
  std::array<TilePosting, kChunkTileCount * kMaxQueryTermCount + 1> postings;
  // Of each row's terms. The last element takes the postings of tiles outside the chunk.
  alignas(64) std::array<std::array<uint8_t, kTileRowCount>, kChunkTileCount + 1> row_weights;
  std::array<uint8_t, kMaxPartitionTileCount> chunk_indexes;  // By tile. kChunkTileCount between uses.
  std::array<BlockCandidate, kChunkTileCount * kTileBlockCount + 1> chunk_blocks;
};

}  // namespace driftless
