// Writes one partition of a new layout.
#pragma once

#include "index/cells/layout/source_rows.h"

namespace driftless {

// Consecutive slots of one cell.
struct CellPiece {
  uint32_t cell;
  const SourceCell* source;
  std::span<const SourceSlot> slots;
};

// Fills partition, whose first_tile, tile_count and axis_count are set, and sets its rows' slots in the
// layout. Different partitions may be built at once.
void build_partition(std::span<const CellPiece> pieces, const SourceRows& sources,
                     PostingWorkspace& workspace, CellLayout& layout, Partition& partition);

// A search reads a few lines in many places, so large layouts need huge pages.
PageSize choose_page_size(const CellLayout& layout);

}  // namespace driftless
