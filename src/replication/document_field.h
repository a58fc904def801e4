// Tells whether the filter document=ID can match anything outside that document's shard.
//
// A plain passage may have any value in the field `document`, and lives on the shard of its own ID. A shard
// accepts the first such passage only after all shards have recorded that they exist. Until then, each shard
// knows by itself that an update or delete of one of its documents needs no other shard.
#pragma once

#include "common/result.h"
#include "proto/storage.pb.h"

namespace driftless {

// Fails if the expanded write puts such a passage, and the shard does not accept them yet.
[[nodiscard]] Status check_document_field(const proto::WriteBatch& write, const proto::ShardState& state);

// Whether error is from check_document_field.
bool is_document_field_rejection(const Error& error);

}  // namespace driftless
