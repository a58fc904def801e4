// The inner loops of searching and of building layouts. Every instruction set gives the same distances.
#pragma once

#include <span>
#include <vector>

#include "index/dense/kernels/filter_workspace.h"
#include "index/dense/kernels/query_panel.h"
#include "index/instruction_set.h"

namespace driftless {

struct RowRange {
  const BiasedCode* codes = nullptr;
  const int32_t* squared_norms = nullptr;
  size_t row_count = 0;
};

struct RowMatch {
  uint32_t row = 0;    // Index in the RowRange.
  uint32_t query = 0;  // Panel index * kLaneCount + lane.
  int32_t distance = 0;

  auto operator<=>(const RowMatch&) const = default;
};

// The chunk that will be filtered after the current one.
struct NextChunk {
  const void* begin = nullptr;  // Of the chunk, or of the axes that precede it.
  const SketchChunk* chunk = nullptr;
};

// multiply_rows takes a multiple of this many rows.
inline constexpr size_t kProductRowCount = 8;

// max_distances always has one element per panel.
struct Kernels {
  // Appends every pair of a row and a query within the query's maximum distance, in any order.
  // Query components must lie in [-127, 127].
  void (*scan_rows)(const RowRange& rows, std::span<const QueryPanel> panels,
                    const Lanes<int32_t>* max_distances, std::vector<RowMatch>& matches);

  // Prefetches the rows, which may be anywhere in memory.
  void (*compute_distances)(std::span<const CodePair> pairs, int32_t* distances);

  // Computes the dot product of each row, without its bias, and each lane.
  void (*multiply_rows)(std::span<const BiasedCode> rows, const QueryPanel& panel, Lanes<int32_t>* products);

  // Returns the index of each lane's nearest row. The row count is a multiple of kProductRowCount.
  Lanes<int32_t> (*find_nearest_rows)(const RowRange& rows, const QueryPanel& panel);

  // Sketches the codes of batch as rows, and raises the maximums of axes to cover them.
  void (*sketch_rows)(ClusterAxes& axes, SketchBatch& batch, RowSketch* rows);

  // Moves the queries of batch to a cluster. The next two kernels require it.
  void (*sketch_first_stages)(const ClusterAxes& axes, SketchBatch& batch);

  // Sets the workspace's candidates to a superset of the pairs within the query's maximum distance.
  // Prefetches `next` meanwhile.
  void (*filter_chunk)(const ClusterAxes& axes, const SketchChunk& chunk, const NextChunk& next,
                       FilterWorkspace& workspace);

  // Sets one element of row_scores per block. The higher a row's score, the nearer it probably is to the
  // first query of batch.
  void (*estimate_row_scores)(const SketchChunk& chunk, SketchBatch& batch, Lanes<int32_t>* row_scores);
};

const Kernels& get_kernels(InstructionSet instruction_set);

extern const Kernels kPortableKernels;
extern const Kernels kAvx2Kernels;
extern const Kernels kAvx512Kernels;

}  // namespace driftless
