// Gives a search a maximum distance near its final one, before the shared scan.
#pragma once

#include "index/scan/scan_workspace.h"

namespace driftless {

// Compares promising rows of the nearest clusters. The collector keeps none of them. Returns the cost.
WorkCost seed_search(Search& search, ScanWorkspace& workspace);

}  // namespace driftless
