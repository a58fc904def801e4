// Merges the hits that several peers have found for one query.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "search/search_messages.h"

namespace driftless {

// One peer's hits. The lists of one query cover disjoint shards.
struct HitList {
  std::vector<SearchHit> hits;  // Ordered by distance and ID.
  // Those of the peer's plan.
  uint32_t k = UINT32_MAX;
  std::optional<uint32_t> max_distance;
};

// Returns the first `count` hits of all lists, in order, without collapsing any.
std::vector<SearchHit*> select_best_hits(std::span<HitList> lists, size_t count);

// Moves the job's hits out of the lists. Returns nothing if a hit that a peer left out, beyond its k or
// max_distance, could change them.
std::optional<std::vector<SearchHit>> merge_hits(const ScanPlan& plan, std::span<HitList> lists);

// The error of a search that exceeds kMaxTiedTextCount.
Error make_tie_error();

}  // namespace driftless
