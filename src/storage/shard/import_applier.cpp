#include "storage/shard/import_applier.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "common/hash.h"
#include "common/passages/document_id.h"
#include "common/passages/stored_text.h"
#include "replication/split_state.h"
#include "storage/shard/change_tracker.h"
#include "storage/shard/passage_writer.h"
#include "storage/shard/schema_rows.h"

namespace driftless {
namespace {

PassageRecord make_record(proto::Mutation& put, Version version, const proto::WriteBatch& puts,
                          const proto::ShardState& state) {
  PassageRecord record{.version = version,
                       .id = std::move(*put.mutable_id()),
                       .metadata = std::move(*put.mutable_metadata()),
                       .text_hash = hash_bytes(put.text()),
                       .text_digest = compute_value_digest(remove_margins(put.text()))};
  for (const proto::SpaceState& space : state.open_spaces()) {
    const auto space_index = std::ranges::find(puts.spaces(), space.space()) - puts.spaces().begin();
    record.digests.push_back({SpaceId{space.space()}, put.code_digests(static_cast<int>(space_index))});
  }
  return record;
}

// A put replaces the passage with its ID, whose deletion may be in the same or in a later import.
Status list_changes(const StoreReader& reader, proto::ShardImport& import, const proto::ShardState& state,
                    std::vector<PassageChange>& changes, DocumentMarks& marks) {
  absl::flat_hash_set<Version> superseded_versions;
  proto::WriteBatch& puts = *import.mutable_puts();
  for (int index = 0; index < puts.mutations_size(); ++index) {
    proto::Mutation& put = *puts.mutable_mutations(index);
    Result<std::optional<PassageRecord>> previous = reader.find_record(put.id());
    DRIFTLESS_RETURN_IF_ERROR(previous);
    if (const std::optional<PassageRecord>& record = *previous) {
      superseded_versions.insert(record->version);
    }
    if (const std::optional<PassageLocation> location = parse_passage_id(put.id())) {
      marks[std::string(location->document_id)] = put.is_document_incomplete();
    }
    PassageRecord record = make_record(put, import.put_versions(index), puts, state);
    changes.push_back({std::move(*previous), std::move(record), std::move(*put.mutable_text())});
  }
  auto deleted =
      reader.find_records(std::span(import.deleted_versions().data(), import.deleted_versions_size()));
  DRIFTLESS_RETURN_IF_ERROR(deleted);
  for (std::optional<PassageRecord>& record : *deleted) {
    if (record && superseded_versions.insert(record->version).second) {
      changes.push_back({.previous = std::move(record)});
    }
  }
  return {};
}

Status apply_inheritance(const Tables& tables, ShardId shard, const proto::ShardInheritance& inheritance,
                         proto::ShardState& state, RowBatch& batch) {
  *state.mutable_restore() = inheritance.restore();
  state.set_document_field_use(inheritance.document_field_use());
  if (inheritance.has_update_history()) {
    *state.mutable_update_history() = inheritance.update_history();
  }
  proto::SplitState& split = *state.mutable_split();
  *split.mutable_seal() = inheritance.seal();
  split.set_source_request_position(inheritance.source_request_position());
  split.set_uncounted_request_position(inheritance.uncounted_request_position());
  proto::SchemaChange schema_change;
  *schema_change.mutable_copy() = inheritance.schema();
  return apply_schema_record(tables, shard, schema_change, state, batch);
}

// Nothing reads them any more. A batch cannot have both range deletions and other changes of one table,
// because RocksDB would use one insertion hint for both.
Status remove_inherited_rows(const Tables& tables, ShardId shard) {
  RowBatch batch(tables);
  for (const StateRow row : kInheritedStateRows) {
    batch.remove_prefix(Table::kState, Key(shard, row));
  }
  return batch.write();
}

}  // namespace

Status check_import(const proto::ShardImport& import, const proto::ShardState& state) {
  if (!import.has_source()) {
    return state.split().stage() == proto::SPLIT_RETIRED
               ? Status()
               : make_error(ErrorCode::kConflict, "only a retired shard is cleared");
  }
  if (!accepts_imports(state) || import.import_index() != state.split().import_count()) {
    return make_error(ErrorCode::kConflict, "the import is out of date: expected import_index={}, actual={}",
                      state.split().import_count(), import.import_index());
  }
  const auto has_digests = [&](const proto::SpaceState& space) {
    return import.puts().mutations().empty() ||
           std::ranges::count(import.puts().spaces(), space.space()) != 0;
  };
  if (state.open_spaces().empty() || !std::ranges::all_of(state.open_spaces(), has_digests)) {
    return make_error(ErrorCode::kSpaceMismatch, "the shard does not have its parent's spaces yet");
  }
  return {};
}

Status apply_import(const Tables& tables, ShardId shard, proto::ShardImport import, proto::ShardState& state,
                    RowBatch& batch, AppliedEntry& applied) {
  DocumentMarks marks;
  DRIFTLESS_RETURN_IF_ERROR(list_changes(StoreReader(tables, shard), import, state, applied.changes, marks));
  // The rows of deleted metadata are the parent's, so these deletions add none.
  PassageWriter(tables, shard, state, batch).write_passage_rows(applied.changes);
  DRIFTLESS_RETURN_IF_ERROR(update_document_rows(tables, shard, applied.changes, marks, batch));
  if (!import.has_source()) {
    return state.passage_count() == 0 ? remove_inherited_rows(tables, shard) : Status();
  }
  for (int index = 0; index < import.row_keys_size(); ++index) {
    batch.put(Table::kState, Key(shard).append(import.row_keys(index)), import.row_values(index));
  }
  for (const std::string& key : import.deleted_row_keys()) {
    batch.remove(Table::kState, Key(shard).append(key));
  }
  state.set_last_version(import.last_version());
  proto::SplitState& split = *state.mutable_split();
  if (split.stage() != proto::SPLIT_COPYING || import.has_inheritance()) {
    split.set_stage_position(to_underlying(applied.position));
  }
  split.set_stage(import.has_inheritance() ? proto::SPLIT_COPIED : proto::SPLIT_COPYING);
  split.set_import_count(split.import_count() + 1);
  *split.mutable_source() = import.source();
  split.set_version_offset(import.version_offset());
  return import.has_inheritance() ? apply_inheritance(tables, shard, import.inheritance(), state, batch)
                                  : Status();
}

}  // namespace driftless
