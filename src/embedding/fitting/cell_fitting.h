// Fits the cells of format 3: spherical k-means, and then the principal axes of each cell.
#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "embedding/cells/cell_model.h"
#include "embedding/model/model_parameters.h"

namespace driftless {

inline constexpr uint32_t kMinStoredAxisCount = 16;

// Fits on the codes that parameters give to texts, which must not be empty. Few texts get few cells. The
// result does not depend on the number of cores.
//
// axis_count is 8, 12, 16, 24 or 32. Below kMinStoredAxisCount, the other axes are zero, except in the cells
// of scripts without spaces: a query in those shares few terms with its answers, so the coordinates must do
// more.
std::shared_ptr<const CellModel> fit_cells(const ModelParameters& parameters,
                                           std::span<const std::string_view> texts, uint32_t axis_count,
                                           uint64_t seed);

}  // namespace driftless
