// Decides whether unstable log entries could change the reply to a query.
#pragma once

#include "index/query.h"
#include "replica/scan/entry_footprint.h"
#include "scoring/space_scorer.h"

namespace driftless {

// The entries that follow the scanned snapshots, over all shards that a scan does not fence.
struct UnstableWrites {
  SpaceId space{};
  SpaceScorerPointer scorer;
  CandidateEmbedder embed;
  std::vector<FootprintPointer> footprints;  // Each has keys.
};

// hits is the query's result on the snapshots. If this returns false, the reply is the same after any of the
// writes, in any order. Thread-safe.
bool has_conflict(const UnstableWrites& writes, const IndexQuery& query, const Result<IndexHits>& hits);

}  // namespace driftless
