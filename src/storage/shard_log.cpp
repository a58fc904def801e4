#include "storage/shard_log.h"

#include "replication/batch_compression.h"
#include "replication/batch_passages.h"
#include "storage/shard/decoded_entry.h"
#include "storage/shard/store_rows.h"
#include "storage/tables/row_cursor.h"

namespace driftless {

Result<StoredReplicaState> ShardLog::load_state() {
  const auto start = tables_.read_message<proto::LogStart>(Table::kState, Key(shard_, StateRow::kLogStart));
  DRIFTLESS_RETURN_IF_ERROR(start);
  const Result<proto::ShardState> shard_state = StoreReader(tables_, shard_).read_state();
  DRIFTLESS_RETURN_IF_ERROR(shard_state);
  StoredReplicaState state{.applied_position = LogPosition{shard_state->applied_position()}};
  if (*start) {
    state.trimmed = {Epoch{(*start)->epoch()}, LogPosition{(*start)->position()}};
  }

  std::deque<uint64_t> digests;
  DRIFTLESS_RETURN_IF_ERROR(visit_rows(
      {tables_, Table::kLog, Key(shard_)}, [&](std::string_view key, std::string_view value) -> Status {
        if (decode_trailing_number(key) == 0) {
          published_row_ = value;
          return tables_.parse_row<proto::LogPoint>(value).map([&](const proto::LogPoint& point) {
            state.published_position = LogPosition{point.position()};
          });
        }
        digests.push_back(summarize_row(key, value).digest);
        if (LogPosition{decode_trailing_number(key)} != state.trimmed.position + digests.size()) {
          return tables_.report_corruption(fmt::format("the log of shard {} lacks entry {}",
                                                       to_underlying(shard_),
                                                       state.trimmed.position + digests.size()));
        }
        return tables_.parse_row<proto::LogEntry>(value).map([&](const proto::LogEntry& entry) {
          state.entries.push_back({Epoch{entry.epoch()}, get_expanded_payload_size(entry.payload())});
        });
      }));
  const MutexLock lock(mutex_);
  trimmed_position_ = state.trimmed.position;
  digests_ = std::move(digests);
  if (state.applied_position < trimmed_position_ ||
      std::max(state.applied_position, state.published_position) > get_last_position()) {
    return tables_.report_corruption(
        fmt::format("shard {} has applied_position={} or published_position={} outside its log: "
                    "trimmed_position={}, last_position={}",
                    to_underlying(shard_), state.applied_position, state.published_position,
                    trimmed_position_, get_last_position()));
  }
  return state;
}

Status ShardLog::write_entries(const LogSlice& slice) {
  RowBatch batch(tables_);
  MutexLock lock(mutex_);
  DRIFTLESS_CHECK(slice.first_position > trimmed_position_ &&
                  slice.first_position <= get_last_position() + 1);
  for (; get_last_position() >= slice.first_position; digests_.pop_back()) {
    batch.remove(Table::kLog, Key(shard_).append(get_last_position()), {1, digests_.back()});
  }
  std::string value;
  for (const LogEntryPointer& entry : slice.entries) {
    entry->SerializeToString(&value);
    digests_.push_back(batch.insert(Table::kLog, Key(shard_).append(get_last_position() + 1), value).digest);
  }
  lock.unlock();
  return batch.write(WriteKind::kLogAppend);
}

Status ShardLog::write_published_position(LogPoint point) {
  RowBatch batch(tables_);
  const Key key = Key(shard_).append(LogPosition{});
  const std::string previous_row =
      std::exchange(published_row_, encode_log_point({.position = point.position}).SerializeAsString());
  if (previous_row.empty()) {
    batch.insert(Table::kLog, key, published_row_);
  } else {
    batch.replace(Table::kLog, key, previous_row, published_row_);
  }
  return batch.write(WriteKind::kLogAppend);
}

// Deletes single keys: most entries are still in the memtable, whose flush then drops them, and range
// tombstones would slow down every read.
Status ShardLog::trim_entries(LogPoint last_trimmed) {
  RowBatch batch(tables_);
  MutexLock lock(mutex_);
  DRIFTLESS_CHECK(last_trimmed.position >= trimmed_position_ && last_trimmed.position <= get_last_position());
  for (; trimmed_position_ < last_trimmed.position; digests_.pop_front()) {
    batch.remove(Table::kLog, Key(shard_).append(++trimmed_position_), {1, digests_.front()});
  }
  lock.unlock();
  put_log_start(batch, shard_, last_trimmed);
  return batch.write();
}

Result<LogSlice> ShardLog::read_entries(LogRange range) const {
  MutexLock lock(mutex_);
  if (range.first_position <= trimmed_position_ || range.last_position > get_last_position()) {
    return tables_.report_corruption(fmt::format("the log of shard {} lacks entries between {} and {}",
                                                 to_underlying(shard_), range.first_position,
                                                 range.last_position));
  }
  RowSummary expected;
  for (LogPosition position = range.first_position; position <= range.last_position; ++position) {
    expected += {1, digests_[position - trimmed_position_ - 1]};
  }
  lock.unlock();

  LogSlice slice{.first_position = range.first_position};
  DRIFTLESS_RETURN_IF_ERROR(
      visit_rows({tables_, Table::kLog, Key(shard_).append(range.first_position),
                  Key(shard_).append(range.last_position + 1), expected},
                 [&](std::string_view /*key*/, std::string_view value) {
                   return tables_.parse_row<proto::LogEntry>(value).map([&](proto::LogEntry entry) {
                     slice.entries.push_back(std::make_shared<const proto::LogEntry>(std::move(entry)));
                   });
                 }));
  return slice;
}

Status ShardLog::visit_mutations(LogPosition position, Callback<void(const proto::Mutation&)> visitor) const {
  return visit_rows(
      {tables_, Table::kLog, Key(shard_)}, [&](std::string_view key, std::string_view value) -> Status {
        if (LogPosition{decode_trailing_number(key)} <= position) {
          return {};
        }
        const Result<DecodedEntry> decoded = tables_.parse_row<proto::LogEntry>(value).and_then(
            [this](const proto::LogEntry& entry) { return decode_entry(tables_, entry.payload()); });
        DRIFTLESS_RETURN_IF_ERROR(decoded);
        for (const proto::Mutation* mutation : list_batch_passages(decoded->get_write())) {
          visitor(*mutation);
        }
        return {};
      });
}

}  // namespace driftless
