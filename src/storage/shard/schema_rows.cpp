#include "storage/shard/schema_rows.h"

#include "schema/schema_state.h"

namespace driftless {

Result<proto::SchemaState> read_schema_row(const Tables& tables, ShardId shard,
                                           const proto::ShardState& state,
                                           const rocksdb::Snapshot* snapshot) {
  if (state.schema_revision() == 0) {
    return proto::SchemaState();
  }
  const auto row =
      tables.read_message<proto::SchemaState>(Table::kState, Key(shard, StateRow::kSchema), snapshot);
  DRIFTLESS_RETURN_IF_ERROR(row);
  proto::SchemaState schema = row->value_or(proto::SchemaState());
  if (schema.revision() != state.schema_revision()) {
    return tables.report_corruption(fmt::format("schema revision mismatch: expected={}, actual={}",
                                                state.schema_revision(), schema.revision()));
  }
  return schema;
}

Status apply_schema_record(const Tables& tables, ShardId shard, const proto::SchemaChange& change,
                           proto::ShardState& state, RowBatch& batch) {
  return read_schema_row(tables, shard, state).map([&](proto::SchemaState schema) {
    if (apply_schema_change(schema, change)) {
      state.set_schema_revision(schema.revision());
      state.set_schema_version(schema.version());
      batch.put(Table::kState, Key(shard, StateRow::kSchema), schema.SerializeAsString());
    }
  });
}

}  // namespace driftless
