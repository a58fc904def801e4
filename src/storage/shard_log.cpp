#include "storage/shard_log.h"

#include "storage/store_rows.h"

namespace driftless {

Result<StoredReplicaState> ShardLog::load_state() {
  const auto start = tables_.read_message<proto::LogStart>(Table::kState, Key(shard_, StateRow::kLogStart));
  DRIFTLESS_RETURN_IF_ERROR(start);
  const Result<proto::ShardState> shard_state = StoreReader(tables_, shard_).read_state();
  DRIFTLESS_RETURN_IF_ERROR(shard_state);
  StoredReplicaState state{.applied_position = shard_state->applied_position()};
  if (*start) {
    state.trimmed = {(*start)->epoch(), (*start)->position()};
  }

  trimmed_position_ = last_position_ = state.trimmed.position;
  RowCursor rows = tables_.create_cursor(Table::kLog, Key(shard_).append(last_position_ + 1),
                                         Key(shard_).get_prefix_end());
  for (; rows.has_row(); rows.advance()) {
    if (decode_trailing_number(rows.get_key()) != ++last_position_) {
      return tables_.report_corruption(
          fmt::format("the log of shard {} lacks entry {}", to_underlying(shard_), last_position_));
    }
    const auto entry = tables_.parse_row<proto::LogEntry>(rows.get_value());
    DRIFTLESS_RETURN_IF_ERROR(entry);
    state.entries.push_back({entry->epoch(), entry->payload().size()});
  }
  DRIFTLESS_RETURN_IF_ERROR(tables_.check_status(rows.get_status()));
  if (state.applied_position < trimmed_position_ || state.applied_position > last_position_) {
    return tables_.report_corruption(
        fmt::format("shard {} has applied_position={} outside its log: trimmed_position={}, last_position={}",
                    to_underlying(shard_), state.applied_position, trimmed_position_, last_position_));
  }
  return state;
}

Status ShardLog::write_entries(const LogSlice& slice) {
  DRIFTLESS_CHECK(slice.first_position > trimmed_position_ && slice.first_position <= last_position_ + 1);
  RowBatch batch(tables_);
  LogPosition position = slice.first_position;
  std::string value;
  for (const LogEntryPointer& entry : slice.entries) {
    entry->SerializeToString(&value);
    batch.put(Table::kLog, Key(shard_).append(position++), value);
  }
  for (; position <= last_position_; ++position) {
    batch.remove(Table::kLog, Key(shard_).append(position));
  }
  last_position_ = slice.get_last_position();
  return batch.write();
}

// Deletes single keys: most entries are still in the memtable, whose flush then drops them, and range
// tombstones would slow down every read.
Status ShardLog::trim_entries(LogPoint last_trimmed) {
  DRIFTLESS_CHECK(last_trimmed.position >= trimmed_position_ && last_trimmed.position <= last_position_);
  RowBatch batch(tables_);
  while (trimmed_position_ < last_trimmed.position) {
    batch.remove(Table::kLog, Key(shard_).append(++trimmed_position_));
  }
  put_log_start(batch, shard_, last_trimmed);
  return batch.write();
}

Result<LogSlice> ShardLog::read_entries(LogRange range) const {
  LogSlice slice{.first_position = range.first_position};
  RowCursor rows = tables_.create_cursor(Table::kLog, Key(shard_).append(range.first_position),
                                         Key(shard_).append(range.last_position + 1));
  for (; rows.has_row(); rows.advance()) {
    auto entry = tables_.parse_row<proto::LogEntry>(rows.get_value());
    DRIFTLESS_RETURN_IF_ERROR(entry);
    slice.entries.push_back(std::make_shared<const proto::LogEntry>(std::move(*entry)));
  }
  DRIFTLESS_RETURN_IF_ERROR(tables_.check_status(rows.get_status()));
  if (slice.get_last_position() != range.last_position) {
    return tables_.report_corruption(fmt::format("the log of shard {} lacks entries between {} and {}",
                                                 to_underlying(shard_), range.first_position,
                                                 range.last_position));
  }
  return slice;
}

}  // namespace driftless
