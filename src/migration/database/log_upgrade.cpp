#include "migration/database/log_upgrade.h"

#include "proto/legacy_write.pb.h"
#include "proto/replication.pb.h"
#include "storage/shard/store_rows.h"
#include "storage/shard_log.h"
#include "storage/tables/row_cursor.h"

namespace driftless::legacy {

Status add_value_rules_to_log(const Tables& tables, ShardLog& log, ShardId shard, ValueRules rules) {
  // Parsing merges this into the record before it, whose bytes stay as they are.
  proto::legacy::LogRecord suffix;
  suffix.mutable_write()->set_value_rules(to_underlying(rules));
  const Result<proto::ShardState> state = StoreReader(tables, shard).read_state();
  DRIFTLESS_RETURN_IF_ERROR(state);
  std::optional<LogPoint> last_trimmed;
  DRIFTLESS_RETURN_IF_ERROR(visit_rows(
      {tables, Table::kLog, Key(shard)}, [&](std::string_view key, std::string_view value) -> Status {
        Result<proto::LogEntry> entry = tables.parse_row<proto::LogEntry>(value);
        DRIFTLESS_RETURN_IF_ERROR(entry);
        const Result<proto::legacy::LogRecord> record =
            tables.parse_row<proto::legacy::LogRecord>(entry->payload());
        DRIFTLESS_RETURN_IF_ERROR(record);
        const proto::legacy::WriteBatch& write = record->write();
        if (write.value_rules() != 0 ||
            (write.access_filter().empty() && write.wall_filter().empty() && write.wall_fields().empty())) {
          return {};
        }
        if (const uint64_t position = decode_trailing_number(key);
            rules != ValueRules::kVersion1 && position <= state->applied_position()) {
          last_trimmed = {Epoch{entry->epoch()}, LogPosition{position}};
          return {};
        }
        suffix.AppendToString(entry->mutable_payload());
        RowBatch batch(tables);
        batch.replace(Table::kLog, Key().append(key), value, entry->SerializeAsString());
        return batch.write(WriteKind::kLogAppend);
      }));
  if (!last_trimmed) {
    return {};
  }
  DRIFTLESS_RETURN_IF_ERROR(log.load_state());
  return log.trim_entries(*last_trimmed);
}

}  // namespace driftless::legacy
