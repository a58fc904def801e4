// Chooses where a search looks first. These are heuristics: they change its cost, and never its result.
#pragma once

#include "index/cells/kernels/cell_kernels.h"

namespace driftless {

// Sets the references, max_score and priority of the scans. Then removes those that cannot reach min_score,
// and orders the others by falling priority.
void rank_scans(std::vector<PartitionScan>& scans, const ProjectedQuery& query, int32_t min_score);

// Starts to load what CellKernels::select_tiles() reads first.
void prefetch_scans(std::span<const PartitionScan> scans, const ProjectedQuery& query);

// Returns rows among which the best hit_count of the first few scans probably are, the best tile first.
std::vector<RowCandidates> select_seed_rows(std::span<const PartitionScan> scans, const ProjectedQuery& query,
                                            int32_t min_score, size_t hit_count, CellWorkspace& workspace);

}  // namespace driftless
