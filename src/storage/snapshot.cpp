#include "storage/snapshot.h"

namespace driftless {
namespace {

// A drifted vector stays behind, and the receiver computes its own.
bool is_exported(Table table, std::string_view key, std::string_view value) {
  return table != Table::kVectors || key.starts_with(value.substr(std::min(value.size(), sizeof(Code))));
}

void add_row(proto::SnapshotChunk& chunk, std::string_view key, std::string_view value) {
  chunk.add_keys(key.data(), key.size());
  chunk.add_values(value.data(), value.size());
}

// Reads the packs first, and then each table. Every byte passes its checksum on the way.
class PinnedShardReader final : public SnapshotReader {
 public:
  explicit PinnedShardReader(std::unique_ptr<const PinnedShard> pinned) : pinned_(std::move(pinned)) {}

  Result<proto::SnapshotChunk> read_chunk(size_t max_bytes) override {
    // The list may have packs that were created after the snapshot, which still has their rows.
    rocksdb::PinnableSlice row;
    const Result<bool> has_pack = pinned_->tables.read_row(
        Table::kState, make_pack_key(pinned_->shard, pack_index_), row, pinned_->snapshot.get());
    DRIFTLESS_RETURN_IF_ERROR(has_pack);
    return *has_pack ? read_pack_chunk(max_bytes) : read_table_chunk(max_bytes);
  }

 private:
  Result<proto::SnapshotChunk> read_pack_chunk(size_t max_bytes) {
    const TextPack& pack = *pinned_->packs->at(pack_index_);
    proto::SnapshotChunk chunk;
    chunk.set_pack_index(pack_index_);
    for (size_t size_bytes = 0; slot_ < pack.get_text_count() && size_bytes < max_bytes; ++slot_) {
      const Result<std::string_view> row = pack.read_row(slot_);
      DRIFTLESS_RETURN_IF_ERROR(row);
      size_bytes += row->size();
      add_row(chunk, Key().append(pack.get_version(slot_)).view(), *row);
    }
    if (slot_ == pack.get_text_count()) {
      ++pack_index_;
      slot_ = 0;
    }
    return chunk;
  }

  Result<proto::SnapshotChunk> read_table_chunk(size_t max_bytes) {
    proto::SnapshotChunk chunk;
    chunk.set_table(to_underlying(table_));
    const Key prefix(pinned_->shard);
    RowCursor rows =
        pinned_->tables.create_cursor(table_, next_key_, prefix.get_prefix_end(), pinned_->snapshot.get());
    for (size_t size_bytes = 0; rows.has_row() && size_bytes < max_bytes; rows.advance()) {
      const std::string_view key = rows.get_key().substr(prefix.view().size());
      size_bytes += key.size() + rows.get_value().size();
      if (is_exported(table_, key, rows.get_value())) {
        add_row(chunk, key, rows.get_value());
      }
    }
    DRIFTLESS_RETURN_IF_ERROR(pinned_->tables.check_status(rows.get_status()));
    if (rows.has_row()) {
      next_key_ = Key().append(rows.get_key());
    } else if (to_underlying(table_) + 1 < kTableCount) {
      table_ = Table{to_underlying(table_) + 1};
      next_key_ = prefix;
    } else {
      chunk.set_is_last(true);
    }
    return chunk;
  }

  std::unique_ptr<const PinnedShard> pinned_;
  uint64_t pack_index_ = 0;
  size_t slot_ = 0;
  Table table_ = Table::kState;
  Key next_key_{pinned_->shard};
};

Status write_table_chunk(const Tables& tables, ShardId shard, const proto::SnapshotChunk& chunk) {
  if (chunk.table() < to_underlying(Table::kState) || chunk.table() >= kTableCount) {
    return make_error(ErrorCode::kInvalidArgument, "a snapshot has no table {}", chunk.table());
  }
  RowBatch batch(tables);
  for (int index = 0; index < chunk.keys_size(); ++index) {
    batch.put(Table{chunk.table()}, Key(shard).append(chunk.keys(index)), chunk.values(index));
  }
  return batch.write();
}

Status write_pack_chunk(const Tables& tables, ShardId shard, const proto::SnapshotChunk& chunk,
                        std::unique_ptr<TextPackWriter>& writer) {
  if (!writer) {
    auto created = TextPackWriter::create(tables, shard, chunk.pack_index());
    DRIFTLESS_RETURN_IF_ERROR(created);
    writer = std::move(*created);
  }
  for (int index = 0; index < chunk.keys_size(); ++index) {
    DRIFTLESS_RETURN_IF_ERROR(
        writer->append_row(decode_trailing_number(chunk.keys(index)), chunk.values(index)));
  }
  return {};
}

}  // namespace

std::unique_ptr<SnapshotReader> create_snapshot_reader(std::unique_ptr<const PinnedShard> pinned) {
  return std::make_unique<PinnedShardReader>(std::move(pinned));
}

Status write_snapshot_chunks(const Tables& tables, ShardId shard,
                             Callback<Result<proto::SnapshotChunk>()>& fetch_chunk) {
  std::unique_ptr<TextPackWriter> writer;
  for (bool is_last = false; !is_last;) {
    const Result<proto::SnapshotChunk> chunk = fetch_chunk();
    DRIFTLESS_RETURN_IF_ERROR(chunk);
    if (chunk->keys_size() != chunk->values_size()) {
      return make_error(ErrorCode::kInvalidArgument, "invalid snapshot chunk: key_count={}, value_count={}",
                        chunk->keys_size(), chunk->values_size());
    }
    if (writer && (!chunk->has_pack_index() || chunk->pack_index() != writer->get_pack_index())) {
      DRIFTLESS_RETURN_IF_ERROR(std::exchange(writer, nullptr)->finish());
    }
    DRIFTLESS_RETURN_IF_ERROR(chunk->has_pack_index() ? write_pack_chunk(tables, shard, *chunk, writer)
                                                      : write_table_chunk(tables, shard, *chunk));
    is_last = chunk->is_last();
  }
  return {};
}

}  // namespace driftless
