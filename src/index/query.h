// What a search asks of the index, and what it gets.
#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/filter.h"
#include "common/types.h"

namespace driftless {

// A position in the order of results: by distance, then by ID as unsigned bytes.
struct ResultPosition {
  uint32_t distance = 0;
  std::string id;
};

struct IndexQuery {
  Code code{};
  uint32_t k = 10;  // At least 1.
  // Applied before the top k are chosen. Null accepts all rows. Equal pointers share one evaluation.
  std::shared_ptr<const Filter> filter;
  // Rows with a greater distance are not returned.
  uint32_t max_distance = std::numeric_limits<uint32_t>::max();
};

struct IndexHit {
  uint32_t distance = 0;
  std::string id;
  Version version = 0;
  uint64_t text_hash = 0;

  bool operator==(const IndexHit&) const = default;
};

// The hits of one query, ordered by distance and then by ID.
using IndexHits = std::vector<IndexHit>;

}  // namespace driftless
