// Decides how many hits and texts each peer is asked for.
#pragma once

#include "search/search_messages.h"
#include "search/search_options.h"

namespace driftless {

// Returns the plan of the whole scan.
ScanPlan plan_scan(TimePoint now, const SearchJobPointer& job, ReplicaChoice choice, bool prefers_fetch);

// IDs are hashed to shards, so a peer with a small share of the scanned shards rarely holds many of the top
// k, and is asked for fewer.
ScanPlan plan_peer_scan(ScanPlan plan, double peer_share);

// Returns the plan that follows an incomplete merge. Fails beyond kMaxCollapsedHitCount.
[[nodiscard]] Result<ScanPlan> plan_repeated_scan(TimePoint now, const ScanPlan& previous);

// Returns the plan of a hedge or a retry. kth_distance is that of the replies so far, if they have k hits.
ScanPlan plan_late_scan(const ScanPlan& plan, double peer_share, std::optional<uint32_t> kth_distance);

}  // namespace driftless
