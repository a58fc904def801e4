// Remembers a hash of the metadata that each passage had when it was deleted, and the version with which each
// document's metadata last changed. A restore into a live cluster can thus tell that a passage may have been
// behind a wall between the backup and its deletion. Private to this module.
#pragma once

#include <span>

#include "storage/shard/store_rows.h"

namespace driftless {

// For the changes of one log entry. batch must have no other deletion in their documents. Without
// separates_plain_passages, a change of the passage x also counts for the document x, and the reverse. As in
// cluster version 1, a deletion then affects no other passage either.
//
// The first passage stands for its document. So if it was deleted earlier, it counts as deleted again with
// the metadata of each later deletion in that document.
[[nodiscard]] Status record_deleted_metadata(const Tables& tables, ShardId shard,
                                             std::span<const PassageChange> changes,
                                             bool separates_plain_passages, RowBatch& batch);

[[nodiscard]] Result<bool> was_passage_deleted(const Tables& tables, ShardId shard,
                                               std::string_view passage_id);

// Returns whether the last deletion of the passage has removed other metadata than this.
[[nodiscard]] Result<bool> was_deleted_with_other_metadata(const Tables& tables, ShardId shard,
                                                           std::string_view passage_id,
                                                           std::string_view metadata);

// Returns whether that holds for any passage of the document, except for one that was deleted together with
// the first.
[[nodiscard]] Result<bool> was_any_passage_deleted_with_other_metadata(const Tables& tables, ShardId shard,
                                                                       std::string_view document_id,
                                                                       std::string_view metadata);

// Returns whether the passage has been deleted, and each time with this metadata.
[[nodiscard]] Result<bool> was_deleted_only_with_metadata(const Tables& tables, ShardId shard,
                                                          std::string_view passage_id,
                                                          std::string_view metadata);

// Returns whether that holds for a passage ID#N whose last deletion has also removed ID#0, with other
// metadata, and whether ID#0 has been deleted only with that.
[[nodiscard]] Result<bool> was_deleted_with_first_passage(const Tables& tables, ShardId shard,
                                                          std::string_view passage_id,
                                                          std::string_view metadata);

// Returns whether the passage, or another one of its document, has got other metadata after that version.
[[nodiscard]] Result<bool> has_metadata_changed_after(const Tables& tables, ShardId shard,
                                                      std::string_view passage_id, Version version);

// Returns whether the document's metadata has ever changed, also by a delete and a write.
[[nodiscard]] Result<bool> has_had_different_metadata(const Tables& tables, ShardId shard,
                                                      std::string_view document_id);

// key_suffix follows the shard and StateRow::kDeletedMetadata in the key of a row.
inline uint64_t get_deleted_row_routing_hash(std::string_view key_suffix) {
  return decode_trailing_number(key_suffix.substr(0, sizeof(uint64_t)));
}

}  // namespace driftless
