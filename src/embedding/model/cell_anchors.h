// Anchors for the cells that no other anchor reaches.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "embedding/model/model_parameters.h"

namespace driftless {

// Returns a text for each cell in which none of anchors lies. It combines the rows that point at the cell's
// center, so it reveals no fitted passage. A cell gets none if no such combination reaches it, as happens to
// a duplicate of another cell. row_texts[i] reads row i.
std::vector<std::string> build_cell_anchors(const ModelParameters& parameters,
                                            std::span<const std::string> row_texts,
                                            std::span<const std::string> anchors);

}  // namespace driftless
