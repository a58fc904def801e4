#include "storage/shard/filter_change_rows.h"

#include "common/passages/document_id.h"
#include "storage/shard/document_rows.h"
#include "storage/shard/schema_rows.h"

namespace driftless {
namespace {

Key make_definition_key(ShardId shard, std::string_view change_id) {
  return std::move(Key(shard, StateRow::kFilterChange).append(change_id));
}

}  // namespace

Result<std::vector<PassageRecord>> TableChangeSource::read_document_records(
    std::string_view passage_id) const {
  const StoreReader reader(tables_, shard_, snapshot_);
  std::vector<PassageRecord> records;
  const std::optional<PassageLocation> location = parse_passage_id(passage_id);
  if (!location) {
    return reader.find_record(passage_id).map([&](std::optional<PassageRecord> record) {
      if (record) {
        records.push_back(std::move(*record));
      }
      return std::move(records);
    });
  }
  const Result<proto::DocumentRow> row = read_document_row(tables_, shard_, location->document_id, snapshot_);
  DRIFTLESS_RETURN_IF_ERROR(row);
  const std::vector<uint32_t> indexes = list_passage_indexes(*row);
  records.reserve(indexes.size());
  DRIFTLESS_RETURN_IF_ERROR(visit_document_records(reader, location->document_id, indexes,
                                                   [&](uint32_t /*index*/, PassageRecord& record) {
                                                     records.push_back(std::move(record));
                                                     return true;
                                                   }));
  return records;
}

Result<Version> TableChangeSource::read_document_version(std::string_view passage_id) const {
  const std::optional<PassageLocation> location = parse_passage_id(passage_id);
  if (!location) {
    return 0;
  }
  return read_document_row(tables_, shard_, location->document_id, snapshot_)
      .map([](const proto::DocumentRow& row) { return row.last_version(); });
}

Result<proto::FilterChangeOutcome> TableChangeSource::read_change_outcome(std::string_view change_id) const {
  const auto record = tables_.read_message<proto::RequestRecord>(
      Table::kState, Key(shard_, StateRow::kRequestRecord).append(change_id), snapshot_);
  DRIFTLESS_RETURN_IF_ERROR(record);
  const proto::RequestRecord request = record->value_or(proto::RequestRecord());
  Result<proto::FilterChangeOutcome> outcome =
      tables_.parse_row<proto::FilterChangeOutcome>(request.result());
  if (outcome && outcome->has_progress() &&
      request.position() <= state_.split().uncounted_request_position()) {
    outcome->mutable_progress()->clear_passage_count();
  }
  return outcome;
}

Result<proto::FilterChangeDefinition> TableChangeSource::read_change_definition(
    std::string_view change_id) const {
  auto found = tables_.read_message<proto::FilterChangeDefinition>(
      Table::kState, make_definition_key(shard_, change_id), snapshot_);
  DRIFTLESS_RETURN_IF_ERROR(found);
  std::optional<proto::FilterChangeDefinition>& definition = *found;
  if (!definition) {
    return tables_.report_corruption("a running change by filter has no definition");
  }
  return std::move(*definition);
}

Result<proto::SchemaState> TableChangeSource::read_schema() const {
  return read_schema_row(tables_, shard_, state_, snapshot_);
}

void write_change_rows(ShardId shard, std::string_view change_id, const ChangeEffects& effects,
                       LogPosition position, RequestStore& requests, RowBatch& batch) {
  if (effects.outcome) {
    proto::RequestRecord record;
    record.set_position(to_underlying(position));
    record.set_result(effects.outcome->SerializeAsString());
    requests.put_request(change_id, record);
  }
  if (effects.added_definition != nullptr) {
    batch.put(Table::kState, make_definition_key(shard, change_id),
              effects.added_definition->SerializeAsString());
  }
  if (effects.removes_definition) {
    batch.remove(Table::kState, make_definition_key(shard, change_id));
  }
}

}  // namespace driftless
