// Gives a search a maximum distance near its final one, before the shared scan.
#pragma once

#include "index/dense/scan/dense_workspace.h"

namespace driftless {

// Compares promising rows of the nearest clusters. The collector keeps none of them. Returns the cost.
WorkCost seed_search(DenseSearch& search, DenseWorkspace& workspace);

}  // namespace driftless
