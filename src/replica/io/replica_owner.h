// Records which process runs a replica in which directory, so that the next one can tell a restart from a
// start on a copy. See "Lost disks" in docs/internals/replication.md.
#pragma once

#include "replication/types.h"
#include "storage/database.h"

namespace driftless {

// Call it after the report's incarnation has logged an entry of its current epoch, before the log is synced.
[[nodiscard]] Status record_owner(Database& database, ShardId shard, const proto::ReplicaReport& report);

// Creates the files that record_shutdown changes, and deletes those of processes that own no replica.
[[nodiscard]] Status prepare_shutdown_record(const std::filesystem::path& data_directory,
                                             const Database& database, std::span<const ShardId> shards);

// Call it once this process answers and logs nothing more. It needs neither the database nor free disk space.
void record_shutdown(const std::filesystem::path& data_directory);

// Requires that this process runs no earlier incarnation of the shard's replica.
[[nodiscard]] Result<proto::Predecessor> inspect_predecessor(const std::filesystem::path& data_directory,
                                                             const Database& database, ShardId shard);

}  // namespace driftless
