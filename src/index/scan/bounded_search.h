// A search on the calling thread that ends at a limit on its work.
#pragma once

#include "index/query.h"
#include "index/work_cost.h"

namespace driftless {

class SearchScope;

struct BoundedResult {
  uint32_t max_distance = 0;
  IndexHits hits;  // Some or all of those within max_distance.
};

// Returns a distance within which scope has the query's k hits, or its max_document_count documents. It is
// that of the last such hit if the search ends within about max_cost. Returns nothing after an error, or if
// it has found too few.
std::optional<BoundedResult> bound_last_distance(IndexQuery query, const SearchScope& scope,
                                                 WorkCost max_cost);

}  // namespace driftless
