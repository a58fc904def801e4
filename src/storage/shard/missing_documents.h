// Decides which documents a WriteBatch may bring back from a backup. Private to this module.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "storage/shard/store_rows.h"

namespace driftless {

// By make_skipped_key(), the value of replication/write_condition.h with which all mutations of a document
// are skipped.
using SkippedDocuments = absl::flat_hash_map<std::pair<std::string, bool>, Version>;

// Returns the routing key, and whether write separates the passage from the document with that ID.
std::pair<std::string, bool> make_skipped_key(const proto::WriteBatch& write, std::string_view passage_id);

// Reads the state before the entry. refusals has the indexes of the mutations that the schema refuses.
[[nodiscard]] Result<SkippedDocuments> find_skipped_documents(
    const Tables& tables, ShardId shard, const proto::WriteBatch& write,
    const absl::flat_hash_map<uint32_t, std::string>& refusals);

// Whether put may store a version of a file that has since been renamed and put behind a wall. That is any
// version but the one that its ID has, or had at each of its deletions. A sync marks the metadata before it
// deletes. document_metadata is empty if the document is absent, and has_stored_text if the passage is.
[[nodiscard]] Result<bool> may_store_other_file_version(const Tables& tables, ShardId shard,
                                                        const proto::Mutation& put,
                                                        std::string_view document_metadata,
                                                        std::optional<bool> has_stored_text);

}  // namespace driftless
