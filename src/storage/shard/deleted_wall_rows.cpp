#include "storage/shard/deleted_wall_rows.h"

#include <algorithm>

#include "access/deleted_wall_values.h"
#include "common/hash.h"
#include "common/passages/document_hash.h"
#include "common/passages/document_id.h"
#include "storage/shard/deleted_metadata.h"
#include "storage/shard/document_rows.h"
#include "storage/tables/row_cursor.h"

namespace driftless {
namespace {

// No row of deleted_metadata.h has one of these numbers after the hash of the routing key.
constexpr uint64_t kDeletedDocumentRowNumber = ~uint64_t{1};
constexpr uint64_t kDeletedPassageRowNumber = ~uint64_t{2};
constexpr uint64_t kTruncatedPassageRowNumber = ~uint64_t{5};
// It is added to the index of a passage without the field `document`, so that those with it sort first.
constexpr uint64_t kUnnamedIndexOffset = uint64_t{1} << 32;

Key make_deleted_wall_prefix(ShardId shard, std::string_view routing_key, uint64_t row_number) {
  return std::move(Key(shard, StateRow::kDeletedMetadata).append(hash_bytes(routing_key)).append(row_number));
}

// A plain passage has one key. For ID#N, the first is for a passage with the field `document`, and the last
// for one without.
std::vector<Key> list_deleted_wall_keys(ShardId shard, std::string_view passage_id) {
  const std::optional<PassageLocation> location = parse_passage_id(passage_id);
  if (!location) {
    return {make_deleted_wall_prefix(shard, passage_id, kDeletedPassageRowNumber)};
  }
  const Key prefix = make_deleted_wall_prefix(shard, location->document_id, kDeletedDocumentRowNumber);
  return {Key(prefix).append(location->index), Key(prefix).append(kUnnamedIndexOffset + location->index)};
}

Key make_truncation_key(ShardId shard, std::string_view passage_id) {
  const PassageLocation location = parse_passage_id(passage_id).value_or(PassageLocation());
  return std::move(make_deleted_wall_prefix(shard, location.document_id, kTruncatedPassageRowNumber)
                       .append(location.index));
}

RowCursor open_deleted_wall_rows(const Tables& tables, ShardId shard, std::string_view document_id,
                                 const rocksdb::Snapshot* snapshot = nullptr) {
  const Key prefix = make_deleted_wall_prefix(shard, document_id, kDeletedDocumentRowNumber);
  return {tables, Table::kState, prefix, prefix.get_prefix_end(), std::nullopt, snapshot};
}

}  // namespace

Result<std::string> read_deleted_wall_values(const Tables& tables, ShardId shard,
                                             std::string_view document_id, const proto::DocumentRow& row,
                                             const rocksdb::Snapshot* snapshot) {
  std::string merged_record;
  RowCursor rows = open_deleted_wall_rows(tables, shard, document_id, snapshot);
  const Result<std::string> stored_metadata =
      rows.has_row() ? find_document_metadata(StoreReader(tables, shard, snapshot), document_id, row) : "";
  DRIFTLESS_RETURN_IF_ERROR(stored_metadata);
  const auto& index_bounds = row.index_bounds();
  for (std::string last_record; rows.has_row(); rows.advance()) {
    // A put in a cluster without walls removes no record.
    const uint64_t index = decode_trailing_number(rows.get_key()) % kUnnamedIndexOffset;
    const bool is_stored = (std::ranges::upper_bound(index_bounds, index) - index_bounds.begin()) % 2 != 0;
    if (is_stored || rows.get_value() == last_record) {
      continue;
    }
    last_record = rows.get_value();
    if (stored_metadata->empty() ||
        !repeats_deleted_wall_values(last_record, std::nullopt, document_id, *stored_metadata)) {
      merged_record = merge_deleted_wall_values(merged_record, last_record);
    }
  }
  return rows.finish().map([&] { return std::move(merged_record); });
}

Result<DeletedWallRows::Row*> DeletedWallRows::load_row(const Key& key) {
  const auto [entry, is_new] = rows_.try_emplace(std::string(key.view()));
  if (is_new) {
    rocksdb::PinnableSlice value;
    const Result<bool> exists = tables_.read_row(Table::kState, key, value);
    DRIFTLESS_RETURN_IF_ERROR(exists);
    entry->second = {value.ToString(), value.ToString()};
  }
  return &entry->second;
}

Result<std::string> DeletedWallRows::find_passage_record(std::string_view passage_id) {
  for (const Key& key : list_deleted_wall_keys(shard_, passage_id)) {
    const Result<Row*> row = load_row(key);
    DRIFTLESS_RETURN_IF_ERROR(row);
    if (!(*row)->record.empty()) {
      return (*row)->record;
    }
  }
  return "";
}

Result<std::string> DeletedWallRows::find_document_record(std::string_view document_id) {
  const auto [entry, is_new] = document_records_.try_emplace(std::string(document_id));
  if (is_new) {
    RowCursor rows = open_deleted_wall_rows(tables_, shard_, document_id);
    if (rows.has_row() && decode_trailing_number(rows.get_key()) < kUnnamedIndexOffset) {
      entry->second = rows.get_value();
    }
    DRIFTLESS_RETURN_IF_ERROR(rows.finish());
  }
  return entry->second;
}

Result<std::string> DeletedWallRows::find_truncation_record(std::string_view passage_id) {
  return load_row(make_truncation_key(shard_, passage_id)).map([](const Row* row) { return row->record; });
}

const DeletedWallRows::Deletion& DeletedWallRows::compute_deletion(std::string_view passage_id,
                                                                   std::string_view metadata) {
  const std::string_view routing_key = get_routing_key(passage_id);
  if (last_deletion_.routing_key != routing_key || last_deletion_.metadata != metadata) {
    last_deletion_ = {std::string(routing_key), std::string(metadata),
                      hash_deleted_wall_values(fields_, routing_key, metadata),
                      has_document_field(routing_key, metadata)};
  }
  return last_deletion_;
}

Status DeletedWallRows::record_truncation(std::string_view passage_id, std::string_view metadata) {
  return load_row(make_truncation_key(shard_, passage_id)).map([&](Row* row) {
    row->record = compute_deletion(passage_id, metadata).record;
  });
}

Status DeletedWallRows::record_deletion(std::string_view passage_id, std::string_view metadata) {
  const Deletion& deletion = compute_deletion(passage_id, metadata);
  DRIFTLESS_RETURN_IF_ERROR(remove_records(passage_id));
  const std::vector<Key> keys = list_deleted_wall_keys(shard_, passage_id);
  return load_row(deletion.has_document_field ? keys.front() : keys.back()).map([&](Row* row) {
    row->record = deletion.record;
  });
}

Status DeletedWallRows::record_untracked_deletions(std::span<const PassageChange> changes) {
  for (const auto& [previous, current, text] : changes) {
    // Only a passage that an earlier entry has removed can have a record.
    const Result<bool> was_deleted = current ? false : was_passage_deleted(tables_, shard_, previous->id);
    DRIFTLESS_RETURN_IF_ERROR(was_deleted);
    DRIFTLESS_RETURN_IF_ERROR(*was_deleted ? remove_records(previous->id) : Status());
  }
  return {};
}

Status DeletedWallRows::remove_records(std::string_view passage_id) {
  if (parse_passage_id(passage_id)) {
    const Result<Row*> row = load_row(make_truncation_key(shard_, passage_id));
    DRIFTLESS_RETURN_IF_ERROR(row);
    (*row)->record.clear();
  }
  return record_creation(passage_id);
}

Status DeletedWallRows::record_creation(std::string_view passage_id) {
  for (const Key& key : list_deleted_wall_keys(shard_, passage_id)) {
    const Result<Row*> row = load_row(key);
    DRIFTLESS_RETURN_IF_ERROR(row);
    (*row)->record.clear();
  }
  return {};
}

Status DeletedWallRows::record_replacement(std::string_view document_id) {
  return visit_rows(open_deleted_wall_rows(tables_, shard_, document_id),
                    [&](std::string_view key, std::string_view record) -> Status {
                      rows_[std::string(key)] = {std::string(record), ""};
                      return {};
                    });
}

void DeletedWallRows::write_rows(RowBatch& batch) const {
  for (const auto& [key, row] : rows_) {
    if (row.record == row.stored_record) {
      continue;
    }
    if (row.record.empty()) {
      batch.remove(Table::kState, Key().append(key));
    } else {
      batch.put(Table::kState, Key().append(key), row.record);
    }
  }
}

}  // namespace driftless
