// The rows that let a gateway continue a write that spans shards. Private to this module.
#pragma once

#include "replication/deduplication.h"
#include "storage/shard/store_rows.h"

namespace driftless {

[[nodiscard]] Result<proto::ChangeState> read_change_rows(const Tables& tables, ShardId shard,
                                                          const proto::ChangeStateRequest& request,
                                                          const rocksdb::Snapshot* snapshot);

// For the entry at position, which must not create another request record.
[[nodiscard]] Status apply_state_update(const Tables& tables, ShardId shard,
                                        const proto::ChangeStateUpdate& update, LogPosition position,
                                        RequestStore& requests, RowBatch& batch);

// Returns one hash per mutation if write.records_id_hashes, and otherwise none.
std::vector<uint64_t> list_recorded_id_hashes(const proto::WriteBatch& write);

// Does what write.progress_id asks for. versions has the outcome of each mutation.
[[nodiscard]] Status record_progress(const Tables& tables, const proto::WriteBatch& write,
                                     std::span<const uint64_t> id_hashes, std::span<const Version> versions,
                                     LogPosition position, RequestStore& requests);

}  // namespace driftless
