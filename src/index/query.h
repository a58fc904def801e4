// What a search asks of the index, and what it gets.
#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/filter.h"
#include "common/result.h"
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
  // Applied before the top k are chosen. Null accepts all rows. Equal filters share one evaluation.
  std::shared_ptr<const Filter> filter;
  // Rows with a greater distance are not returned.
  uint32_t max_distance = std::numeric_limits<uint32_t>::max();
  // Only hits after this position are returned, except as described for collapse.
  std::optional<ResultPosition> after;
  // Rows with the same text give one hit, which has the smallest of their IDs. Another shard may hold a
  // smaller ID of the same text, so IDs cannot decide a tie here. The result therefore has all hits at the
  // distance of `after`, which do not count toward k, and all hits that tie with the k-th.
  bool collapse = false;
};

struct IndexHit {
  uint32_t distance = 0;
  std::string id;
  Version version = 0;
  uint64_t text_hash = 0;
  uint32_t copy_count = 1;  // With collapse: the rows with this text that pass the filter.

  bool operator==(const IndexHit&) const = default;
};

// The hits of one query, ordered by distance and then by ID.
using IndexHits = std::vector<IndexHit>;

// One entry per query, in the order of submission.
using ScanResult = Result<std::vector<IndexHits>>;

}  // namespace driftless
