#include <bitset>

#include "storage/shard/snapshot.h"
#include "storage/shard/store_rows.h"

namespace driftless {
namespace {

// An invalid snapshot is no failure of the receiver's database, so its errors bypass Tables.
class SnapshotWriter {
 public:
  SnapshotWriter(const Tables& tables, ShardId shard) : tables_(tables), shard_(shard) {}

  Status write_chunk(const proto::SnapshotChunk& chunk) {
    if (chunk.keys_size() != chunk.values_size()) {
      return make_error(ErrorCode::kInvalidArgument, "invalid snapshot chunk: key_count={}, value_count={}",
                        chunk.keys_size(), chunk.values_size());
    }
    for (int index = 0; index < chunk.keys_size(); ++index) {
      received_ += summarize_row(chunk.keys(index), chunk.values(index));
      if (chunk.has_pack_index() || Table{chunk.table()} == Table::kTexts) {
        get_text_flag(decode_trailing_number(chunk.keys(index))) = true;
      }
    }
    if (chunk.has_pack_header()) {
      received_ += summarize_row("", chunk.pack_header());
    }
    if (pack_writer_ && (!chunk.has_pack_index() || chunk.pack_index() != pack_writer_->get_pack_index())) {
      DRIFTLESS_RETURN_IF_ERROR(std::exchange(pack_writer_, nullptr)->finish());
    }
    if (chunk.has_end()) {
      return verify_copy(chunk.end());
    }
    return chunk.has_pack_index() ? write_pack_rows(chunk) : write_table_rows(chunk);
  }

 private:
  std::bitset<kPackVersionCount>::reference get_text_flag(Version version) {
    return text_flags_[version / kPackVersionCount][version % kPackVersionCount];
  }

  Status start_pack(const proto::SnapshotChunk& chunk) {
    proto::SnapshotPackHeader header;
    const bool is_parsed = header.ParseFromString(chunk.pack_header());
    TextDictionaryPointer& dictionary = dictionaries_[header.dictionary_id()];
    if (header.has_dictionary()) {
      dictionary = TextDictionary::load(header.dictionary());
    }
    if (!is_parsed || header.has_dictionary_id() != (dictionary != nullptr)) {
      return make_error(ErrorCode::kCorruption, "pack {} of the snapshot has an invalid dictionary",
                        chunk.pack_index());
    }
    return TextPackWriter::create(tables_, shard_, chunk.pack_index(), dictionary)
        .map([&](std::unique_ptr<TextPackWriter> writer) {
          pack_writer_ = std::move(writer);
          pack_writer_->add_runs(PassageRuns(header.runs()));
        });
  }

  Status write_pack_rows(const proto::SnapshotChunk& chunk) {
    DRIFTLESS_RETURN_IF_ERROR(pack_writer_ ? Status() : start_pack(chunk));
    for (int index = 0; index < chunk.keys_size(); ++index) {
      DRIFTLESS_RETURN_IF_ERROR(
          pack_writer_->append_stored_row(decode_trailing_number(chunk.keys(index)), chunk.values(index)));
    }
    return {};
  }

  Status write_table_rows(const proto::SnapshotChunk& chunk) {
    const Table table{chunk.table()};
    if (std::ranges::count(kSnapshotTables, table) == 0) {
      return make_error(ErrorCode::kInvalidArgument, "a snapshot has no table {}", chunk.table());
    }
    RowBatch batch(tables_);
    PassageRecord record;
    for (int index = 0; index < chunk.keys_size(); ++index) {
      const Key key = std::move(Key(shard_).append(chunk.keys(index)));
      batch.insert(table, key, chunk.values(index));
      if (proto::TextBlockRow block; table == Table::kState &&
                                     chunk.keys(index).starts_with(to_underlying(StateRow::kTextBlock)) &&
                                     block.ParseFromString(chunk.values(index))) {
        for (const Version version : block.versions()) {
          get_text_flag(version) = true;
        }
      } else if (table == Table::kRecords) {
        const Version version = decode_trailing_number(key.view());
        // Its run has arrived before it.
        const Result<bool> is_valid =
            StoreReader(tables_, shard_).try_decode_record(version, chunk.values(index), last_run_, record);
        DRIFTLESS_RETURN_IF_ERROR(is_valid);
        if (!*is_valid || !get_text_flag(version)) {
          return make_error(ErrorCode::kCorruption, "the snapshot lacks the record or the text of version {}",
                            version);
        }
        batch.insert(Table::kIds, Key(shard_).append(record.id), Key().append(version).view());
      }
    }
    return batch.write();
  }

  Status verify_copy(const proto::SnapshotEnd& end) const {
    const Result<RowSummary> ids = read_summary(tables_, Table::kIds, Key(shard_));
    DRIFTLESS_RETURN_IF_ERROR(ids);
    for (const auto& [expected, actual] :
         {std::pair(RowSummary{end.row_count(), end.row_digest()}, received_),
          std::pair(RowSummary{end.id_count(), end.id_digest()}, *ids)}) {
      if (expected != actual) {
        return make_error(ErrorCode::kCorruption, "the snapshot is incomplete: {}",
                          describe_mismatch(expected, actual));
      }
    }
    return {};
  }

  const Tables& tables_;
  const ShardId shard_;
  std::unique_ptr<TextPackWriter> pack_writer_;
  std::map<uint64_t, TextDictionaryPointer> dictionaries_;  // By ID.
  StoreReader::LastRun last_run_;
  RowSummary received_;
  // The versions whose text has arrived, by pack index.
  absl::flat_hash_map<uint64_t, std::bitset<kPackVersionCount>> text_flags_;
};

}  // namespace

Status write_snapshot_chunks(const Tables& tables, ShardId shard,
                             Callback<Result<proto::SnapshotChunk>()>& fetch_chunk) {
  SnapshotWriter writer(tables, shard);
  for (bool is_last = false; !is_last;) {
    const Result<proto::SnapshotChunk> chunk = fetch_chunk();
    DRIFTLESS_RETURN_IF_ERROR(chunk);
    DRIFTLESS_RETURN_IF_ERROR(writer.write_chunk(*chunk));
    is_last = chunk->has_end();
  }
  return {};
}

}  // namespace driftless
