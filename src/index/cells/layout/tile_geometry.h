// Groups the vectors of a cell into tiles, and finds a narrow cone around each tile.
#pragma once

#include <span>
#include <vector>

#include "index/cells/layout/partition.h"

namespace driftless {

// Returns the indexes of the vectors, ordered so that each 64 consecutive ones are similar.
std::vector<uint32_t> order_into_tiles(std::span<const CellCoordinates> vectors);

struct TileBound {
  CellCoordinates center;
  TileCone cone;
  float max_norm;
};

// Takes 1 to 64 vectors.
TileBound compute_tile_bound(std::span<const CellCoordinates> vectors);

}  // namespace driftless
