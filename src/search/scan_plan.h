// Decides how many hits and texts each peer is asked for.
//
// IDs are hashed to shards, so the number of a search's top k that some shards hold is binomial. All guesses
// here follow from that.
#pragma once

#include "search/merge.h"

namespace driftless {

// Returns the limits of the whole scan.
ScanLimits plan_scan(const SearchJob& job);

// Returns the limits that follow a merge that may lack a hit. `hits` is its result. Fails beyond
// kMaxCollapsedHitCount.
[[nodiscard]] Result<ScanLimits> plan_repeated_scan(const SearchJob& job, const ScanLimits& previous,
                                                    std::span<const SearchHit> hits);

// Reduces the limits of one call's plans to what a peer with `share` of the searched passages has to return.
void plan_call(std::span<ScanPlan> plans, double share, bool is_aggregator);

}  // namespace driftless
