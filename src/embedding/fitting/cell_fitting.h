// Fits the cells of format 3: spherical k-means, and then the principal axes of each cell.
#pragma once

#include <memory>
#include <span>

#include "embedding/cells/cell_model.h"

namespace driftless {

// codes must not be empty. Few codes get few cells. The result does not depend on the number of cores.
std::shared_ptr<const CellModel> fit_cells(std::span<const Code> codes, uint32_t axis_count, uint64_t seed);

}  // namespace driftless
