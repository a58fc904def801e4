// Groups the vectors of a cell into tiles, and finds a narrow cone around each tile.
#pragma once

#include <span>
#include <vector>

#include "index/cells/layout/partition.h"

namespace driftless {

inline size_t count_tiles(size_t row_count) {
  return (row_count + kTileRowCount - 1) / kTileRowCount;
}

// Returns all cells in an order in which neighbors are similar. A search then skips more partitions whole.
std::vector<uint32_t> order_cells(const CellAxes& axes);

struct CenteredCone {
  CellCoordinates center;
  TileCone cone;
};

struct TileBound {
  CenteredCone cone;
  QuadAngles quad_angles;
  float max_norm;
};

struct TileArrangement {
  std::vector<uint32_t> order;  // The indexes of the vectors, in the order of their slots.
  std::vector<TileBound> bounds;
};

TileArrangement arrange_tiles(std::span<const CellCoordinates> vectors);

// Returns a narrow cone that contains the vectors, of which there is at least one.
CenteredCone enclose_vectors(std::span<const CellCoordinates> vectors);

}  // namespace driftless
