// Prepares searches for a pruned scan, which is only as fast as its maximum distances are tight.
#pragma once

#include "index/scan/search.h"

namespace driftless {

// For up to kLaneCount searches of the same snapshots: lowers the maximum distance to that of the k-th
// of some promising rows in the nearest clusters, and estimates how well the bounds will work.
void seed_searches(std::span<Search* const> searches, ScanWorkspace& workspace);

}  // namespace driftless
