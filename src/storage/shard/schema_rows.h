// The row that holds a shard's schema. Private to this module.
#pragma once

#include "proto/schema.pb.h"
#include "storage/shard/store_rows.h"

namespace driftless {

// state is that of the same snapshot, which may be null.
[[nodiscard]] Result<proto::SchemaState> read_schema_row(const Tables& tables, ShardId shard,
                                                         const proto::ShardState& state,
                                                         const rocksdb::Snapshot* snapshot = nullptr);

// Applies a log record of the kind schema_change. An error is a storage failure.
[[nodiscard]] Status apply_schema_record(const Tables& tables, ShardId shard,
                                         const proto::SchemaChange& change, proto::ShardState& state,
                                         RowBatch& batch);

}  // namespace driftless
