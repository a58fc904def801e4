// What a shard's stage in the migration of protocol.h means for its readers.
#pragma once

#include "index/snapshot.h"
#include "proto/migration.pb.h"
#include "storage/shard_store.h"

namespace driftless {

proto::MigrationState parse_migration_state(const proto::ShardState& state);

// Returns snapshot without the rows that the shard hides. The snapshot has no effect of an entry after
// position, and was taken before this call.
IndexSnapshotPointer hide_moving_rows(const ShardStore& store, IndexSnapshotPointer snapshot,
                                      LogPosition position);

// Returns the number of passages that the shard does not hide.
uint64_t count_visible_passages(const proto::ShardState& state);

}  // namespace driftless
