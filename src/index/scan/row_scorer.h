// Computes the distances of given rows from a search's query, without any bound.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/work_cost.h"

namespace driftless {

class RowScorer {
 public:
  virtual ~RowScorer() = default;

  // segment is an index among the search's segments, and the rows are visible in it. One thread at a time.
  virtual std::vector<int32_t> compute_distances(uint32_t segment, std::span<const uint32_t> rows,
                                                 WorkCost& cost) = 0;
};

}  // namespace driftless
