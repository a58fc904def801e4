// Exhaustive scoring of many queries against many passages, without index code.
#pragma once

#include <span>
#include <vector>

#include "scoring/space_scorer.h"

namespace driftless {

// Returns the distances as [query][passage], computed on all cores. The vectors must come from an embedder of
// the space.
std::vector<uint32_t> compute_distance_matrix(const SpaceScorerPointer& space,
                                              std::span<const EncodedVector> queries,
                                              std::span<const EncodedVector> passages);

}  // namespace driftless
