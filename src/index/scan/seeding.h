// Prepares searches for a pruned scan, which is only as fast as its maximum distances are tight.
#pragma once

#include "index/scan/search.h"

namespace driftless {

// For up to kLaneCount searches of the same snapshots: finds the nearest clusters, lowers the maximum
// distance to that of the k-th of some promising rows, and estimates how well the bounds will work.
void seed_searches(std::span<Search* const> searches, ScanWorkspace& workspace);

// Switches searches to kExhaustive where that makes the round cheaper. They share its pass over all codes.
void choose_search_methods(std::span<Search* const> searches, const Kernels& kernels);

}  // namespace driftless
