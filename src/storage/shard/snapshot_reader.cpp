#include "storage/shard/snapshot.h"
#include "storage/tables/row_cursor.h"

namespace driftless {
namespace {

// Reads the packs first, and then the tables, group by group.
class PinnedShardReader final : public SnapshotReader {
 public:
  explicit PinnedShardReader(std::unique_ptr<const PinnedShard> pinned) : pinned_(std::move(pinned)) {}

  Result<proto::SnapshotChunk> read_chunk(size_t max_bytes) override {
    // The list may have packs that were created after the snapshot, which still has their rows.
    rocksdb::PinnableSlice row;
    const Result<bool> has_pack =
        tables_.read_row(Table::kState, make_pack_key(shard_, pack_index_), row, snapshot_);
    DRIFTLESS_RETURN_IF_ERROR(has_pack);
    if (*has_pack) {
      return read_pack_chunk(max_bytes);
    }
    return table_index_ < kSnapshotTables.size() ? read_table_chunk(max_bytes) : read_last_chunk();
  }

 private:
  void add_row(proto::SnapshotChunk& chunk, std::string_view key, std::string_view value) {
    chunk.add_keys(key.data(), key.size());
    chunk.add_values(value.data(), value.size());
    sent_ += summarize_row(key, value);
  }

  proto::SnapshotPackHeader make_pack_header(const TextPack& pack) {
    proto::SnapshotPackHeader header;
    *header.mutable_runs() = pack.get_runs().encode_runs(pack.list_versions());
    if (const TextDictionaryPointer& dictionary = pack.get_dictionary()) {
      header.set_dictionary_id(dictionary->get_id());
      if (sent_dictionary_ids_.insert(dictionary->get_id()).second) {
        *header.mutable_dictionary() = dictionary->get_message();
      }
    }
    return header;
  }

  Result<proto::SnapshotChunk> read_pack_chunk(size_t max_bytes) {
    const TextPack& pack = *pinned_->packs->at(pack_index_);
    proto::SnapshotChunk chunk;
    chunk.set_pack_index(pack_index_);
    if (slot_ == 0) {
      chunk.set_pack_header(make_pack_header(pack).SerializeAsString());
      sent_ += summarize_row("", chunk.pack_header());
    }
    for (size_t size_bytes = 0; slot_ < pack.get_text_count() && size_bytes < max_bytes; ++slot_) {
      std::optional<std::string_view> row;
      if (const Status status = pack.read_stored_row(slot_, row); !status) {
        if (!is_text_damage(status.error())) {
          return tl::unexpected(status.error());
        }
        row = "";  // The receiver stores a damaged text too, and repairs it from any replica.
      }
      size_bytes += row->size();
      add_row(chunk, Key().append(pack.get_version(slot_)).view(), *row);
    }
    if (slot_ == pack.get_text_count()) {
      ++pack_index_;
      slot_ = 0;
    }
    return chunk;
  }

  // Returns false if the table has no more groups.
  bool open_next_group(Table table) {
    const uint64_t index = group_index_++;
    if (table == Table::kState) {
      if (index < kSnapshotStateRows.size()) {
        rows_.emplace(tables_, table, Key(shard_, kSnapshotStateRows[index]), snapshot_);
      }
    } else {
      const Version first_version = table == Table::kTexts ? pack_index_ * kPackVersionCount : 0;
      if (const Version version = first_version + index * kGroupVersionCount;
          version <= pinned_->state.last_version()) {
        rows_.emplace(tables_, table, make_version_group_prefix(shard_, version), snapshot_);
      }
    }
    return rows_.has_value();
  }

  Result<proto::SnapshotChunk> read_table_chunk(size_t max_bytes) {
    const Table table = kSnapshotTables[table_index_];
    proto::SnapshotChunk chunk;
    chunk.set_table(to_underlying(table));
    for (size_t size_bytes = 0; size_bytes < max_bytes;) {
      if (!rows_ && !open_next_group(table)) {
        ++table_index_;
        group_index_ = 0;
        break;
      }
      if (!rows_->has_row()) {
        DRIFTLESS_RETURN_IF_ERROR(rows_->finish());
        rows_.reset();
        size_bytes += kGroupVersionCount;  // Bounds the duration of a chunk of empty groups.
        continue;
      }
      const std::string_view key = rows_->get_key().substr(Key(shard_).view().size());
      size_bytes += key.size() + rows_->get_value().size();
      add_row(chunk, key, rows_->get_value());
      rows_->advance();
    }
    return chunk;
  }

  Result<proto::SnapshotChunk> read_last_chunk() const {
    return read_summary(tables_, Table::kIds, Key(shard_), snapshot_).map([this](RowSummary ids) {
      proto::SnapshotChunk chunk;
      proto::SnapshotEnd& end = *chunk.mutable_end();
      end.set_row_count(sent_.row_count);
      end.set_row_digest(sent_.digest);
      end.set_id_count(ids.row_count);
      end.set_id_digest(ids.digest);
      return chunk;
    });
  }

  const std::unique_ptr<const PinnedShard> pinned_;
  const Tables& tables_ = pinned_->tables;
  const ShardId shard_ = pinned_->shard;
  const rocksdb::Snapshot* snapshot_ = pinned_->snapshot.get();
  uint64_t pack_index_ = 0;
  size_t slot_ = 0;
  size_t table_index_ = 0;
  uint64_t group_index_ = 0;
  std::optional<RowCursor> rows_;
  RowSummary sent_;
  std::set<uint64_t> sent_dictionary_ids_;
};

}  // namespace

std::unique_ptr<SnapshotReader> create_snapshot_reader(std::unique_ptr<const PinnedShard> pinned) {
  return std::make_unique<PinnedShardReader>(std::move(pinned));
}

}  // namespace driftless
