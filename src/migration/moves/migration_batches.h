// The writes that a migrating shard accepts: copies, and deletes of damaged passages and of their copies.
#pragma once

#include <span>
#include <string>

#include "replica/replica_host.h"

namespace driftless {

// Returns the payload of an entry that deletes each passage, unless it has another version by then.
std::string encode_migration_deletes(std::span<const PassageRecord> records);

// Proposes payload unless the shard is closed. Call it on the loop's thread.
void propose_unless_closed(ReplicaHost& host, ShardId shard, std::string payload, Duration timeout,
                           Callback<void(Status)> on_applied);

}  // namespace driftless
