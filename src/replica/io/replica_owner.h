// Records which process runs a replica in which directory, so that the next one can tell a restart from a
// start on a copy. See "Lost disks" in docs/internals/replication.md.
#pragma once

#include "replication/types.h"
#include "storage/database.h"

namespace driftless {

// Call it after the incarnation has logged an entry of its current epoch, before the log is synced.
[[nodiscard]] Status record_owner(Database& database, ShardId shard, Incarnation incarnation);

// Call it once the incarnation answers and logs nothing more. No effect unless it is the recorded owner.
[[nodiscard]] Status record_shutdown(Database& database, ShardId shard, Incarnation incarnation);

// Requires that this process runs no earlier incarnation of the shard's replica.
[[nodiscard]] Result<proto::Predecessor> inspect_predecessor(const Database& database, ShardId shard);

}  // namespace driftless
