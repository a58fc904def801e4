// Decides which documents a WriteBatch may bring back from a backup. Private to this module.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/shard/store_rows.h"

namespace driftless {

// By routing key, the value of replication/write_condition.h with which all mutations of a document are
// skipped.
using SkippedDocuments = absl::flat_hash_map<std::string, Version>;

// Reads the state before the entry. refusals has the indexes of the mutations that the schema refuses.
[[nodiscard]] Result<SkippedDocuments> find_skipped_documents(
    const Tables& tables, ShardId shard, const proto::WriteBatch& write,
    const absl::flat_hash_map<uint32_t, std::string>& refusals);

// Whether put, whose document has no passage, may bring back a file's document outside a wall: the batch must
// lift none, and the document was deleted with other metadata. A sync clears the digest before it deletes.
[[nodiscard]] Result<bool> may_revive_outside_wall(const Tables& tables, ShardId shard,
                                                   const proto::WriteBatch& write,
                                                   const proto::Mutation& put);

}  // namespace driftless
