#include "storage/snapshot_reader.h"

#include "storage/store_rows.h"

namespace driftless {
namespace {

// A drifted vector stays behind, and the receiver computes its own.
bool is_exported(Table table, std::string_view key, std::string_view value) {
  return table != Table::kVectors || key.starts_with(value.substr(std::min(value.size(), sizeof(Code))));
}

}  // namespace

struct SnapshotReader::State {
  State(const Tables& tables, ShardId shard) : tables(tables), shard(shard), snapshot(tables) {}

  const Tables& tables;
  ShardId shard;
  PinnedSnapshot snapshot;
  Table table = Table::kState;
  Key next_key{shard};
};

SnapshotReader::SnapshotReader(const Tables& tables, ShardId shard)
    : state_(std::make_unique<State>(tables, shard)) {}

SnapshotReader::~SnapshotReader() = default;

Result<proto::SnapshotChunk> SnapshotReader::read_chunk(size_t max_bytes) {
  auto& [tables, shard, snapshot, table, next_key] = *state_;
  rocksdb::PinnableSlice condition;
  DRIFTLESS_RETURN_IF_ERROR(
      tables.read_row(Table::kNode, make_shard_list_key(shard), condition, snapshot.get()));
  if (condition.ToStringView() != kShardComplete) {
    return make_error(ErrorCode::kUnavailable, "this node has no complete copy of shard {}",
                      to_underlying(shard));
  }

  proto::SnapshotChunk chunk;
  chunk.set_table(to_underlying(table));
  const Key prefix(shard);
  RowCursor rows = tables.create_cursor(table, next_key, prefix.get_prefix_end(), snapshot.get());
  for (size_t size_bytes = 0; rows.has_row() && size_bytes < max_bytes; rows.advance()) {
    const std::string_view key = rows.get_key().substr(prefix.view().size());
    const std::string_view value = rows.get_value();
    size_bytes += key.size() + value.size();
    if (is_exported(table, key, value)) {
      chunk.add_keys(key.data(), key.size());
      chunk.add_values(value.data(), value.size());
    }
  }
  DRIFTLESS_RETURN_IF_ERROR(tables.check_status(rows.get_status()));
  if (rows.has_row()) {
    next_key = Key().append(rows.get_key());
  } else if (to_underlying(table) + 1 < kTableCount) {
    table = Table{to_underlying(table) + 1};
    next_key = prefix;
  } else {
    chunk.set_is_last(true);
  }
  return chunk;
}

}  // namespace driftless
