// Decides which searches are cheaper without the bounds.
#pragma once

#include "index/scan/search.h"

namespace driftless {

// Switches some of new_searches to kExhaustive, if a pass over all codes is cheaper for the hardest searches
// than their candidates are. running_searches tell how many will share that pass.
void choose_search_methods(std::span<Search* const> new_searches, std::span<Search* const> running_searches,
                           const Kernels& kernels);

}  // namespace driftless
