// Orders work by estimated scores, for which an approximate order is enough.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace driftless {

struct RankedIndex {
  int32_t estimate;
  uint32_t index;
};

// Orders by falling estimate. Estimates that are nearly equal, or far below the greatest, keep their order.
void sort_by_estimate(std::vector<RankedIndex>& ranking);

// Keeps `count` elements with about the greatest estimates, in their order.
void retain_best_estimates(std::vector<RankedIndex>& ranking, size_t count);

}  // namespace driftless
