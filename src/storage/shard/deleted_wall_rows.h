// Stores the records of access/deleted_wall_values.h, in one row for each deleted passage. Private to this
// module.
//
// A write is compared with the passages with which it would be compared if they were still stored. Each
// removal of a passage replaces its records, so they never describe an earlier one.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "access/wall_fields.h"
#include "proto/document.pb.h"
#include "storage/shard/store_rows.h"

namespace driftless {

// Returns the merged record of the document's deleted passages, or an empty string. It omits those whose
// values the stored document repeats, since the walls can be tested on that. A null snapshot reads the latest
// state.
[[nodiscard]] Result<std::string> read_deleted_wall_values(const Tables& tables, ShardId shard,
                                                           std::string_view document_id,
                                                           const proto::DocumentRow& row,
                                                           const rocksdb::Snapshot* snapshot = nullptr);

// The changes that one log entry makes to those records, in the order of its changes of passages.
class DeletedWallRows {
 public:
  DeletedWallRows(const Tables& tables, ShardId shard, WallFields fields)
      : tables_(tables), shard_(shard), fields_(std::move(fields)) {}

  // Returns the record of the absent passage, or an empty string.
  [[nodiscard]] Result<std::string> find_passage_record(std::string_view passage_id);
  // Returns the record of the first deleted passage that had document_id in the field `document`, as it was
  // before the entry, or an empty string.
  [[nodiscard]] Result<std::string> find_document_record(std::string_view document_id);
  // Returns the record that the passage ID#N had if its last removal was by a shorter version of its
  // document, or an empty string.
  [[nodiscard]] Result<std::string> find_truncation_record(std::string_view passage_id);

  [[nodiscard]] Status record_deletion(std::string_view passage_id, std::string_view metadata);
  // For a passage that a shorter version of its document removes. Only find_truncation_record() returns it.
  [[nodiscard]] Status record_truncation(std::string_view passage_id, std::string_view metadata);
  // For all changes of an entry that keeps no hashes. Removes the records of the passages that it deletes.
  [[nodiscard]] Status record_untracked_deletions(std::span<const PassageChange> changes);
  // Removes the record of that passage.
  [[nodiscard]] Status record_creation(std::string_view passage_id);
  // Removes all records that the document had before the entry.
  [[nodiscard]] Status record_replacement(std::string_view document_id);

  void write_rows(RowBatch& batch) const;

 private:
  struct Row {
    std::string stored_record;
    std::string record;
  };
  // Consecutive passages of a document mostly have equal metadata, which is then parsed once.
  struct Deletion {
    std::string routing_key;
    std::string metadata;
    std::string record;
    bool has_document_field = false;
  };

  // The result is valid until the next call.
  Result<Row*> load_row(const Key& key);
  // Removes the record of the passage, and that of its truncation.
  Status remove_records(std::string_view passage_id);
  const Deletion& compute_deletion(std::string_view passage_id, std::string_view metadata);

  const Tables& tables_;
  const ShardId shard_;
  const WallFields fields_;
  absl::flat_hash_map<std::string, Row> rows_;                      // By their keys.
  absl::flat_hash_map<std::string, std::string> document_records_;  // By the document's ID.
  Deletion last_deletion_;
};

}  // namespace driftless
