// Stores the records of access/deleted_wall_values.h. Private to this module.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "access/wall_fields.h"
#include "storage/shard/store_rows.h"

namespace driftless {

// Returns the record of the passage or its document, or an empty string. A null snapshot reads the latest
// state.
[[nodiscard]] Result<std::string> read_deleted_wall_values(const Tables& tables, ShardId shard,
                                                           std::string_view passage_id,
                                                           const rocksdb::Snapshot* snapshot = nullptr);

// The changes that one log entry makes to those records, in the order of its changes of passages.
class DeletedWallRows {
 public:
  DeletedWallRows(const Tables& tables, ShardId shard, WallFields fields)
      : tables_(tables), shard_(shard), fields_(std::move(fields)) {}

  [[nodiscard]] Status record_deletion(std::string_view passage_id, std::string_view metadata);
  // Returns the record of the absent passage if metadata does not repeat it, and otherwise an empty string.
  [[nodiscard]] Result<std::string> find_violated_record(std::string_view passage_id,
                                                         std::string_view metadata);
  // The stored passage then takes the place of the record, once the entry has ended.
  [[nodiscard]] Status record_creation(std::string_view passage_id);

  void write_rows(RowBatch& batch) const;

 private:
  struct Row {
    std::string stored_record;
    std::string record;
    std::optional<std::string> last_metadata;  // That record has.
    bool is_obsolete = false;
  };

  Result<Row*> load_row(std::string_view passage_id);

  const Tables& tables_;
  const ShardId shard_;
  const WallFields fields_;
  absl::flat_hash_map<std::string, Row> rows_;  // By their keys.
};

}  // namespace driftless
