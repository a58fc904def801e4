#include "storage/shard/deleted_wall_rows.h"

#include "access/deleted_wall_values.h"
#include "common/hash.h"
#include "common/passages/document_id.h"

namespace driftless {
namespace {

// No row of deleted_metadata.h has one of these numbers after the hash of the routing key.
constexpr uint64_t kDeletedDocumentRowNumber = ~uint64_t{1};
constexpr uint64_t kDeletedPassageRowNumber = ~uint64_t{2};

Key make_deleted_wall_key(ShardId shard, std::string_view passage_id) {
  return std::move(
      Key(shard, StateRow::kDeletedMetadata)
          .append(hash_bytes(get_routing_key(passage_id)))
          .append(parse_passage_id(passage_id) ? kDeletedDocumentRowNumber : kDeletedPassageRowNumber));
}

}  // namespace

Result<std::string> read_deleted_wall_values(const Tables& tables, ShardId shard, std::string_view passage_id,
                                             const rocksdb::Snapshot* snapshot) {
  rocksdb::PinnableSlice value;
  return tables.read_row(Table::kState, make_deleted_wall_key(shard, passage_id), value, snapshot)
      .map([&](bool /*exists*/) { return value.ToString(); });
}

Result<DeletedWallRows::Row*> DeletedWallRows::load_row(std::string_view passage_id) {
  const auto [entry, is_new] =
      rows_.try_emplace(std::string(make_deleted_wall_key(shard_, passage_id).view()));
  if (is_new) {
    const Result<std::string> record = read_deleted_wall_values(tables_, shard_, passage_id);
    DRIFTLESS_RETURN_IF_ERROR(record);
    entry->second = {*record, *record};
  }
  return &entry->second;
}

Status DeletedWallRows::record_deletion(std::string_view passage_id, std::string_view metadata) {
  return load_row(passage_id).map([&](Row* row) {
    row->is_obsolete = false;
    if (row->last_metadata != metadata) {
      row->record = add_deleted_wall_values(row->record, fields_, get_routing_key(passage_id), metadata);
      row->last_metadata = metadata;
    }
  });
}

Result<std::string> DeletedWallRows::find_violated_record(std::string_view passage_id,
                                                          std::string_view metadata) {
  return load_row(passage_id).map([&](const Row* row) {
    return repeats_deleted_wall_values(row->record, fields_, get_routing_key(passage_id), metadata)
               ? ""
               : row->record;
  });
}

Status DeletedWallRows::record_creation(std::string_view passage_id) {
  return load_row(passage_id).map([](Row* row) { row->is_obsolete = true; });
}

void DeletedWallRows::write_rows(RowBatch& batch) const {
  for (const auto& [key, row] : rows_) {
    if (row.is_obsolete && !row.stored_record.empty()) {
      batch.remove(Table::kState, Key().append(key));
    } else if (!row.is_obsolete && row.record != row.stored_record) {
      batch.put(Table::kState, Key().append(key), row.record);
    }
  }
}

}  // namespace driftless
