// What a replica contributes to a scan without a fence. See docs/internals/unfenced-scans.md.
#pragma once

#include <vector>

#include "replication/types.h"

namespace driftless {

// Why a scan has a read fence. Of a request's reasons, metrics name the reason that comes last here.
enum class FenceReason : uint8_t {
  kNone,
  kNoFloor,       // The request has none for the shard.
  kOldEpoch,      // The activated epoch is below the floor, or a later epoch excludes the replica.
  kPause,         // See ReadQuorum::set_unconfirmed_pause.
  kUnstable,      // The index or the log no longer has the state at the stable position.
  kGlobalEntry,   // An unstable entry may change any reply.
  kLargeEntries,  // Testing the unstable entries would take longer than a fence.
  kConflict,      // An unstable entry may change this reply.
};

// The end of a log, committed or not.
struct UnstableSuffix {
  // Stable, and visible on this replica.
  LogPosition base_position{};
  LogPosition stable_position{};
  // All after base_position, except no-ops.
  std::vector<LogEntryPointer> entries;

  // Whether a scan may read an index that has all entries up to complete_position, and none after position.
  bool permits_snapshot(LogPosition complete_position, LogPosition position) const {
    return complete_position >= base_position && position <= stable_position;
  }
};

}  // namespace driftless
