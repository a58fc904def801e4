// What a ShardImport means. Private to this module.
#pragma once

#include "proto/shard_import.pb.h"
#include "storage/shard/document_rows.h"

namespace driftless {

// A failure is a rejection, which all replicas share.
[[nodiscard]] Status check_import(const proto::ShardImport& import, const proto::ShardState& state);

// Adds all rows to batch but those of the texts, and sets applied.changes. check_import() must have passed.
[[nodiscard]] Status apply_import(const Tables& tables, ShardId shard, proto::ShardImport import,
                                  proto::ShardState& state, RowBatch& batch, AppliedEntry& applied);

}  // namespace driftless
