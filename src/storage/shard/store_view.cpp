#include "storage/shard/store_view.h"

#include <algorithm>

#include "common/concurrency/mutex.h"
#include "common/hash.h"
#include "storage/shard/document_rows.h"
#include "storage/shard/filter_change_rows.h"
#include "storage/shard/schema_rows.h"
#include "storage/shard/store_rows.h"
#include "storage/tables/row_cursor.h"

namespace driftless {
namespace {

// The rows of one group of records, which have matched its summary.
struct RecordGroup {
  Version first_version = 0;
  std::string values;
  std::vector<std::pair<Version, size_t>> value_ends;
};
using RecordGroupPointer = std::shared_ptr<const RecordGroup>;

// Returns false unless row has the record's text.
bool parse_passage(const PassageRecord& record, std::string_view row, proto::StoredPassage& passage) {
  return passage.ParseFromArray(row.data(), static_cast<int>(row.size())) &&
         hash_bytes(passage.text()) == record.text_hash;
}

class StoreView final : public ShardView {
 public:
  explicit StoreView(std::unique_ptr<const PinnedShard> pinned) : pinned_(std::move(pinned)) {}

  const proto::ShardState& get_state() const override { return pinned_->state; }

  Result<proto::SchemaState> read_schema() const override {
    return read_schema_row(tables_, shard_, get_state(), snapshot_);
  }

  Result<std::optional<PassageRecord>> find_record(std::string_view id) const override {
    return reader_.find_record(id);
  }

  Result<std::optional<PassageRecord>> find_record(Version version) const override {
    return reader_.find_record(version);
  }

  Result<std::optional<StoredVector>> find_vector(SpaceId space, Version version) const override {
    std::optional<StoredVector> found;
    return visit_stored_vectors(space, {version, version + 1},
                                [&](const StoredVector& vector) { found = vector; })
        .map([&] { return found; });
  }

  Result<proto::DocumentRow> find_document_row(std::string_view document_id) const override {
    return read_document_row(tables_, shard_, document_id, snapshot_);
  }

  Result<std::vector<std::string>> read_unfinished_documents() const override {
    std::vector<std::string> rows;
    const auto add_row = [&](std::string_view /*key*/, std::string_view value) {
      rows.emplace_back(value);
      return Status();
    };
    return visit_rows({tables_, Table::kState, Key(shard_, StateRow::kUnfinishedDocument), snapshot_},
                      add_row)
        .map([&] { return std::move(rows); });
  }

  Status visit_records(VersionRange range, Callback<bool(PassageRecord&)> visitor) const override {
    const Version end = std::min(range.end, get_state().last_version() + 1);
    StoreReader::LastRun last_run;
    PassageRecord record;
    for (Version begin = range.begin; begin < end; begin += kGroupVersionCount - begin % kGroupVersionCount) {
      const Result<RecordGroupPointer> group = read_record_group(begin - begin % kGroupVersionCount);
      DRIFTLESS_RETURN_IF_ERROR(group);
      for (size_t offset = 0; const auto& [version, value_end] : (*group)->value_ends) {
        const auto value =
            std::string_view((*group)->values).substr(0, value_end).substr(std::exchange(offset, value_end));
        if (version < begin || version >= end) {
          continue;
        }
        DRIFTLESS_RETURN_IF_ERROR(reader_.decode_record(version, value, last_run, record));
        if (!visitor(record)) {
          return {};
        }
      }
    }
    return {};
  }

  Status visit_vectors(SpaceId space, VersionRange range,
                       Callback<bool(PassageRecord&, const StoredVector*)> visitor) const override {
    std::vector<StoredVector> vectors;  // Of loaded_range. A missing one has an earlier version.
    VersionRange loaded_range{0, 0};
    Status status;
    DRIFTLESS_RETURN_IF_ERROR(visit_records(range, [&](PassageRecord& record) {
      if (record.version >= loaded_range.end) {
        loaded_range = {record.version, std::min(range.end, record.version + kGroupVersionCount)};
        vectors.resize(loaded_range.end - loaded_range.begin);
        status = visit_stored_vectors(space, loaded_range, [&](const StoredVector& vector) {
          vectors[vector.version - loaded_range.begin] = vector;
        });
      }
      const StoredVector& vector = vectors[record.version - loaded_range.begin];
      return status && visitor(record, vector.version == record.version ? &vector : nullptr);
    }));
    return status;
  }

  Status visit_stored_vectors(SpaceId space, VersionRange range,
                              Callback<void(const StoredVector&) const> visitor) const override {
    const auto file = pinned_->vector_files.find(space);
    return file == pinned_->vector_files.end()
               ? Status()
               : tables_.check_status(file->second->visit_vectors(range, visitor));
  }

  Result<std::vector<std::string>> read_texts(std::span<const PassageRecord> records) const override {
    std::vector<Version> versions(records.size());
    std::ranges::transform(records, versions.begin(), &PassageRecord::version);
    std::vector<std::string> texts(records.size());
    proto::StoredPassage passage;
    TextPack::visit_cached_rows(*pinned_->packs, versions, [&](size_t index, std::string_view row) {
      if (parse_passage(records[index], row, passage)) {
        texts[index] = std::move(*passage.mutable_text());
      }
    });
    for (size_t index = 0; index < records.size(); ++index) {
      if (texts[index].empty()) {
        DRIFTLESS_RETURN_IF_ERROR(read_passage(records[index], passage));
        texts[index] = std::move(*passage.mutable_text());
      }
    }
    return texts;
  }

  Status visit_texts(VersionRange range,
                     Callback<bool(PassageRecord&, std::string_view)> visitor) const override {
    proto::StoredPassage passage;
    Status status;
    DRIFTLESS_RETURN_IF_ERROR(visit_records(range, [&](PassageRecord& record) {
      status = read_passage(record, passage);
      return status && visitor(record, passage.text());
    }));
    return status;
  }

  Result<Version> read_document_version(std::string_view passage_id) const override {
    return change_source_.read_document_version(passage_id);
  }

  Result<std::vector<PassageRecord>> read_document_records(std::string_view passage_id) const override {
    return change_source_.read_document_records(passage_id);
  }

  Result<proto::FilterChangeOutcome> read_change_outcome(std::string_view change_id) const override {
    return change_source_.read_change_outcome(change_id);
  }

  Result<proto::FilterChangeDefinition> read_change_definition(std::string_view change_id) const override {
    return change_source_.read_change_definition(change_id);
  }

 private:
  // Keeps the last group, because callers read one group in several short ranges.
  Result<RecordGroupPointer> read_record_group(Version first_version) const {
    if (const MutexLock lock(mutex_); last_group_ && last_group_->first_version == first_version) {
      return last_group_;
    }
    auto group = std::make_shared<RecordGroup>(RecordGroup{.first_version = first_version});
    DRIFTLESS_RETURN_IF_ERROR(visit_rows(
        {tables_, Table::kRecords, make_version_group_prefix(shard_, first_version), snapshot_},
        [&](std::string_view key, std::string_view value) {
          group->value_ends.emplace_back(decode_trailing_number(key), group->values.append(value).size());
          return Status();
        }));
    const MutexLock lock(mutex_);
    return last_group_ = std::move(group);
  }

  Status read_passage(const PassageRecord& record, proto::StoredPassage& passage) const {
    if (record.version / kPackVersionCount < pinned_->packs->size()) {
      const TextPack& pack = *(*pinned_->packs)[record.version / kPackVersionCount];
      thread_local std::string packed_row;
      DRIFTLESS_RETURN_IF_ERROR(pack.read_row(record.version, packed_row));
      return parse_passage(record, packed_row, passage)
                 ? Status()
                 : pack.report_damage(record.version, "it is missing or differs from its hash");
    }
    rocksdb::PinnableSlice value;
    std::string_view row;
    if (const std::string* block_row = find_text_row(*pinned_->blocks, record.version)) {
      row = *block_row;
    } else {
      DRIFTLESS_RETURN_IF_ERROR(
          tables_.read_row(Table::kTexts, make_version_key(shard_, record.version), value, snapshot_));
      row = value.ToStringView();
    }
    if (!parse_passage(record, row, passage)) {
      return tables_.report_corruption(
          fmt::format("the text of live version {} is missing or differs from its hash", record.version));
    }
    return {};
  }

  std::unique_ptr<const PinnedShard> pinned_;
  const Tables& tables_ = pinned_->tables;
  const ShardId shard_ = pinned_->shard;
  const rocksdb::Snapshot* snapshot_ = pinned_->snapshot.get();
  StoreReader reader_{tables_, shard_, snapshot_};
  TableChangeSource change_source_{tables_, shard_, pinned_->state, snapshot_};
  mutable Mutex mutex_;
  mutable RecordGroupPointer last_group_ GUARDED_BY(mutex_);
};

}  // namespace

std::shared_ptr<const ShardView> create_store_view(std::unique_ptr<const PinnedShard> pinned) {
  return std::make_shared<StoreView>(std::move(pinned));
}

}  // namespace driftless
