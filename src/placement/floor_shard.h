// The shard whose log holds the epoch floors of all others. See docs/internals/unfenced-scans.md.
#pragma once

#include "common/types.h"

namespace driftless {

// After its split it stays, without passages.
inline constexpr ShardId kFloorShard{0};
// Has the authoritative schema.
inline constexpr ShardId kSchemaShard = kFloorShard;

// With fewer replicas no failure leads to an eviction, so such clusters store no floors, and always fence.
inline constexpr uint32_t kMinReplicaCountForFloors = 3;

// Each update of the floors delays the searches in progress. After the loss of a zone, the first writes to
// hundreds of shards therefore share updates. See journal/zone-loss.md.
inline constexpr double kMaxFloorUpdatesPerS = 5;
inline constexpr double kMaxFloorUpdateBurst = 8;

}  // namespace driftless
