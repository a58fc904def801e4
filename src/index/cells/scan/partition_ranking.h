// Chooses where a search looks first. The order changes its cost, and never its result.
#pragma once

#include "index/cells/kernels/cell_kernels.h"

namespace driftless {

// A partition whose posting lists have not been looked up.
struct UnreadPartition {
  const Partition* partition;
  uint32_t layout_index;
  uint32_t partition_index;
  const uint8_t* word_weights;  // See WordWeights::get_weights().
  int32_t max_dense_score;
  int32_t max_score;
  int32_t priority;  // Grows with that score, and with the rows of the best cells.
};

// Sets the scores and priorities of the partitions, and orders them by priority, the highest last.
void rank_partitions(std::span<UnreadPartition> partitions, const ProjectedQuery& query);

// Each scan's term_score assumes that it has all terms. Looks up its possible_terms for as long as it can
// reach min_score, and returns how many scans can. They are moved to the front, by falling priority.
size_t find_posting_lists(std::span<PartitionScan> scans, const CellQuery& query, int32_t min_score);

// Starts to load what CellKernels::select_tiles() reads first.
void prefetch_scans(std::span<const PartitionScan> scans, const ProjectedQuery& query);

// Returns the first few scans, which should have hit_count good rows.
std::span<const PartitionScan> select_seed_scans(std::span<const PartitionScan> scans, size_t hit_count);
// Returns rows among which the best hit_count of those scans probably are, the best tile first.
std::vector<RowCandidates> select_seed_rows(std::span<const PartitionScan> scans, const ProjectedQuery& query,
                                            int32_t min_score, size_t hit_count, CellWorkspace& workspace);

}  // namespace driftless
