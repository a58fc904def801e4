#include "storage/store_rows.h"

#include <cstring>

namespace driftless {
namespace {

class StoreView final : public ShardView {
 public:
  StoreView(const Tables& tables, ShardId shard, proto::ShardState state)
      : tables_(tables),
        shard_(shard),
        snapshot_(tables),
        reader_(tables, shard, snapshot_.get()),
        state_(std::move(state)) {}

  const proto::ShardState& get_state() const override { return state_; }

  Result<std::optional<PassageRecord>> find_record(std::string_view id) const override {
    return reader_.find_record(id);
  }

  Result<std::optional<PassageRecord>> find_record(Version version) const override {
    return reader_.find_record(version);
  }

  Result<std::optional<StoredVector>> find_vector(SpaceId space, Version version) const override {
    rocksdb::PinnableSlice value;
    return tables_.read_row(Table::kVectors, make_vector_key(shard_, space, version), value, snapshot_.get())
        .map([&](bool exists) {
          return exists ? decode_vector(version, value.ToStringView()) : std::nullopt;
        });
  }

  Status visit_records(VersionRange range, Callback<bool(PassageRecord&)> visitor) const override {
    RowCursor records = create_version_cursor(Table::kRecords, range);
    for (; records.has_row(); records.advance()) {
      auto record = reader_.decode_record(decode_trailing_number(records.get_key()), records.get_value());
      DRIFTLESS_RETURN_IF_ERROR(record);
      if (!visitor(*record)) {
        break;
      }
    }
    return tables_.check_status(records.get_status());
  }

  Status visit_vectors(SpaceId space, VersionRange range,
                       Callback<bool(PassageRecord&, const StoredVector*)> visitor) const override {
    RowCursor vectors = tables_.create_cursor(Table::kVectors, make_vector_key(shard_, space, range.begin),
                                              make_vector_key(shard_, space, range.end), snapshot_.get());
    DRIFTLESS_RETURN_IF_ERROR(visit_records(range, [&](PassageRecord& record) {
      if (!vectors.advance_to_version(record.version)) {
        return vectors.get_status().ok() && visitor(record, nullptr);
      }
      const std::optional<StoredVector> vector = decode_vector(record.version, vectors.get_value());
      return visitor(record, vector ? &*vector : nullptr);
    }));
    return tables_.check_status(vectors.get_status());
  }

  Status visit_texts(VersionRange range,
                     Callback<bool(PassageRecord&, std::string_view)> visitor) const override {
    RowCursor texts = create_version_cursor(Table::kTexts, range);
    proto::StoredPassage passage;
    std::optional<Version> unreadable_version;
    DRIFTLESS_RETURN_IF_ERROR(visit_records(range, [&](PassageRecord& record) {
      if (!texts.advance_to_version(record.version) ||
          !passage.ParseFromArray(texts.get_value().data(), static_cast<int>(texts.get_value().size()))) {
        unreadable_version = record.version;
        return false;
      }
      return visitor(record, passage.text());
    }));
    DRIFTLESS_RETURN_IF_ERROR(tables_.check_status(texts.get_status()));
    if (unreadable_version) {
      return tables_.report_corruption(fmt::format("live version {} has no text", *unreadable_version));
    }
    return {};
  }

 private:
  RowCursor create_version_cursor(Table table, VersionRange range) const {
    return tables_.create_cursor(table, make_version_key(shard_, range.begin),
                                 make_version_key(shard_, range.end), snapshot_.get());
  }

  const Tables& tables_;
  ShardId shard_;
  PinnedSnapshot snapshot_;
  StoreReader reader_;
  proto::ShardState state_;
};

}  // namespace

std::string encode_record(const PassageRecord& record) {
  thread_local proto::RecordRow row;
  row.Clear();
  row.set_id(record.id);
  row.set_metadata(record.metadata);
  row.set_text_hash(record.text_hash);
  for (const LoggedDigest& digest : record.digests) {
    row.add_spaces(to_underlying(digest.space));
    row.add_code_digests(digest.code_digest);
  }
  return row.SerializeAsString();
}

std::string encode_vector(const StoredVector& vector) {
  std::string value(view_code_bytes(vector.code));
  return value.append(Key().append(to_underlying(vector.measured_space)).view());
}

std::optional<StoredVector> decode_vector(Version version, std::string_view value) {
  if (value.size() != sizeof(Code) + sizeof(SpaceId)) {
    return std::nullopt;
  }
  StoredVector vector{.version = version, .measured_space = SpaceId{decode_trailing_number(value)}};
  std::memcpy(vector.code.data(), value.data(), sizeof(Code));
  return vector;
}

void put_log_start(RowBatch& batch, ShardId shard, LogPoint last_trimmed) {
  proto::LogStart start;
  start.set_epoch(last_trimmed.epoch);
  start.set_position(last_trimmed.position);
  batch.put(Table::kState, Key(shard, StateRow::kLogStart), start.SerializeAsString());
}

const proto::SpaceState* find_open_space(const proto::ShardState& state, SpaceId space) {
  for (const proto::SpaceState& open_space : state.open_spaces()) {
    if (SpaceId{open_space.space()} == space) {
      return &open_space;
    }
  }
  return nullptr;
}

Result<proto::ShardState> StoreReader::read_state() const {
  return tables_.read_message<proto::ShardState>(Table::kState, Key(shard_, StateRow::kShardState), snapshot_)
      .map([](const std::optional<proto::ShardState>& state) { return state.value_or(proto::ShardState()); });
}

Result<std::optional<Version>> StoreReader::find_version(std::string_view id) const {
  rocksdb::PinnableSlice value;
  return tables_.read_row(Table::kIds, Key(shard_).append(id), value, snapshot_).map([&](bool exists) {
    return exists ? std::optional(decode_trailing_number(value.ToStringView())) : std::nullopt;
  });
}

Result<std::optional<PassageRecord>> StoreReader::find_record(std::string_view id) const {
  const Result<std::optional<Version>> version = find_version(id);
  DRIFTLESS_RETURN_IF_ERROR(version);
  if (!*version) {
    return std::nullopt;
  }
  Result<std::optional<PassageRecord>> record = find_record(**version);
  if (record && !*record) {
    return tables_.report_corruption(fmt::format("live version {} has no record", **version));
  }
  return record;
}

Result<std::optional<PassageRecord>> StoreReader::find_record(Version version) const {
  rocksdb::PinnableSlice value;
  const Result<bool> exists =
      tables_.read_row(Table::kRecords, make_version_key(shard_, version), value, snapshot_);
  DRIFTLESS_RETURN_IF_ERROR(exists);
  if (!*exists) {
    return std::nullopt;
  }
  return decode_record(version, value.ToStringView());
}

Result<PassageRecord> StoreReader::decode_record(Version version, std::string_view value) const {
  thread_local proto::RecordRow row;
  if (!row.ParseFromArray(value.data(), static_cast<int>(value.size())) ||
      row.spaces_size() != row.code_digests_size()) {
    return tables_.report_corruption(fmt::format("the record of version {} is invalid", version));
  }
  PassageRecord record{
      .version = version, .id = row.id(), .metadata = row.metadata(), .text_hash = row.text_hash()};
  for (int index = 0; index < row.spaces_size(); ++index) {
    record.digests.push_back({SpaceId{row.spaces(index)}, row.code_digests(index)});
  }
  return record;
}

std::shared_ptr<const ShardView> create_store_view(const Tables& tables, ShardId shard,
                                                   proto::ShardState state) {
  return std::make_shared<StoreView>(tables, shard, std::move(state));
}

}  // namespace driftless
