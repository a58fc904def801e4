#include "migration/entries/migration_step.h"

#include "common/passages/document_id.h"
#include "migration/entries/legacy_rows.h"
#include "migration/moves/protocol.h"
#include "migration/moves/stored_state.h"
#include "storage/shard/decoded_entry.h"
#include "storage/shard/document_rows.h"
#include "storage/shard/passage_writer.h"

namespace driftless {
namespace {

using Versions = google::protobuf::RepeatedField<uint64_t>;

Result<std::vector<std::optional<PassageRecord>>> find_records(const EntryContext& context,
                                                               const Versions& versions) {
  return StoreReader(context.tables, context.shard).find_records(std::span(versions.data(), versions.size()));
}

Status delete_outgoing_passages(const EntryContext& context, const proto::MigrationStep::Sweep& sweep,
                                const MoveRules& rules) {
  auto records = find_records(context, sweep.outgoing_versions());
  DRIFTLESS_RETURN_IF_ERROR(records);
  for (std::optional<PassageRecord>& record : *records) {
    if (record && rules.find_destination(record->id, record->version)) {
      context.applied.changes.push_back({.previous = std::move(record)});
    }
  }
  PassageWriter(context.tables, context.shard, context.state, context.batch)
      .write_passage_rows(context.applied.changes);
  return {};
}

Status delete_damaged_passage(const EntryContext& context, Version version, proto::MigrationState& state) {
  auto records = StoreReader(context.tables, context.shard).find_records(std::span(&version, 1));
  DRIFTLESS_RETURN_IF_ERROR(records);
  if (records->front()) {
    context.applied.changes.push_back({.previous = std::move(records->front())});
    PassageWriter(context.tables, context.shard, context.state, context.batch)
        .write_passage_rows(context.applied.changes);
    state.set_frozen_passage_count(state.frozen_passage_count() - 1);
  }
  return {};
}

Status add_document_rows(const EntryContext& context, const proto::MigrationStep::Sweep& sweep) {
  auto records = find_records(context, sweep.staying_versions());
  DRIFTLESS_RETURN_IF_ERROR(records);
  std::vector<PassageChange> insertions;
  DocumentMarks marks;
  for (int index = 0; std::optional<PassageRecord> & record : *records) {
    const std::string& text_digest = sweep.staying_text_digests(index++);
    if (record) {
      record->text_digest = decode_value_digest(text_digest);
      if (std::binary_search(sweep.incomplete_versions().begin(), sweep.incomplete_versions().end(),
                             record->version)) {
        marks.emplace(get_routing_key(record->id), true);
      }
      insertions.push_back({.current = std::move(record)});
    }
  }
  return update_document_rows(context.tables, context.shard, insertions, marks, context.batch);
}

Status change_rows(const EntryContext& context, const proto::MigrationStep& step,
                   proto::MigrationState& state) {
  if (step.has_freeze()) {
    // Earlier releases did not record whether a plain passage has the field `document`.
    context.state.set_document_field_use(proto::DOCUMENT_FIELD_SHARED);
    const auto id_digests = legacy::list_state_keys(context, StateRow::kUnfinishedDocument);
    DRIFTLESS_RETURN_IF_ERROR(id_digests);
    for (const std::string& id_digest : *id_digests) {
      state.add_unfinished_document_hashes(hash_unfinished_document(id_digest));
    }
  } else if (step.has_sweep()) {
    DRIFTLESS_RETURN_IF_ERROR(
        delete_outgoing_passages(context, step.sweep(), MoveRules(context.shard, state)));
    return add_document_rows(context, step.sweep());
  } else if (step.has_delete_damaged()) {
    return delete_damaged_passage(context, step.delete_damaged().version(), state);
  } else if (step.has_finish()) {
    context.state.set_migration_end_position(to_underlying(context.entry.position));
    for (const StateRow kind :
         {StateRow::kDocumentLocks, StateRow::kUnfinishedDocument, StateRow::kChangedDocuments}) {
      DRIFTLESS_RETURN_IF_ERROR(legacy::remove_state_rows(context, kind));
    }
  }
  return {};
}

}  // namespace

Status apply_migration_entry(const EntryContext& context) {
  const auto step = context.tables.parse_row<proto::MigrationStep>(context.decoded.record.migration_step());
  DRIFTLESS_RETURN_IF_ERROR(step);
  proto::ShardState& shard_state = context.state;
  proto::MigrationState state = parse_migration_state(shard_state);
  ShardCounters counters{shard_state.last_version(), shard_state.passage_count()};
  if (!apply_migration_step(*step, state, counters)) {
    return {};
  }
  DRIFTLESS_RETURN_IF_ERROR(change_rows(context, *step, state));
  shard_state.set_last_version(counters.last_version);
  shard_state.set_is_migrating(state.stage() != proto::MIGRATION_FINISHED);
  shard_state.set_migration_state(state.SerializeAsString());
  return {};
}

}  // namespace driftless
