#include "storage/shard/store_rows.h"

#include "common/passages/document_id.h"
#include "storage/shard/record_runs.h"

namespace driftless {
namespace {

bool decode_record_row(std::string_view value, PassageRecord& record) {
  thread_local proto::RecordRow row;
  if (!row.ParseFromArray(value.data(), static_cast<int>(value.size())) ||
      row.spaces_size() != row.code_digests_size()) {
    return false;
  }
  record.id = row.id();
  record.metadata = row.metadata();
  record.text_hash = row.text_hash();
  record.text_digest = decode_value_digest(row.text_digest());
  record.run_version = 0;
  record.digests.clear();
  for (int index = 0; index < row.spaces_size(); ++index) {
    record.digests.push_back({SpaceId{row.spaces(index)}, row.code_digests(index)});
  }
  return true;
}

}  // namespace

std::string encode_record(const PassageRecord& record) {
  return encode_record(record, record.run_version);
}

std::string encode_record(const PassageRecord& record, Version run_version) {
  if (run_version != 0) {
    return encode_run_record(record, run_version);
  }
  thread_local proto::RecordRow row;
  row.Clear();
  row.set_id(record.id);
  row.set_metadata(record.metadata);
  row.set_text_hash(record.text_hash);
  row.set_text_digest(encode_value_digest(record.text_digest));
  for (const LoggedDigest& digest : record.digests) {
    row.add_spaces(to_underlying(digest.space));
    row.add_code_digests(digest.code_digest);
  }
  return row.SerializeAsString();
}

void put_log_start(RowBatch& batch, ShardId shard, LogPoint last_trimmed) {
  proto::LogStart start;
  start.set_epoch(to_underlying(last_trimmed.epoch));
  start.set_position(to_underlying(last_trimmed.position));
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

Status StoreReader::look_up_rows(Table table, std::span<const Key> keys, ValueVisitor visit_row) const {
  const std::vector<rocksdb::Slice> key_slices(keys.begin(), keys.end());
  std::vector<rocksdb::PinnableSlice> values(keys.size());
  std::vector<rocksdb::Status> statuses(keys.size());
  rocksdb::ReadOptions options;
  options.snapshot = snapshot_;
  tables_.get_database().MultiGet(options, tables_.get_family(table), keys.size(), key_slices.data(),
                                  values.data(), statuses.data());
  for (size_t index = 0; index < keys.size(); ++index) {
    if (!statuses[index].IsNotFound()) {
      DRIFTLESS_RETURN_IF_ERROR(tables_.check_status(statuses[index]));
      DRIFTLESS_RETURN_IF_ERROR(visit_row(index, values[index].ToStringView()));
    }
  }
  return {};
}

Result<std::vector<Version>> StoreReader::find_versions(std::span<const std::string_view> ids) const {
  std::vector<Key> keys(ids.size(), Key(shard_));
  for (size_t index = 0; index < ids.size(); ++index) {
    keys[index].append(ids[index]);
  }
  std::vector<Version> versions(ids.size());
  DRIFTLESS_RETURN_IF_ERROR(look_up_rows(Table::kIds, keys, [&](size_t index, std::string_view value) {
    versions[index] = decode_trailing_number(value);
    return Status();
  }));
  return versions;
}

Result<std::vector<std::optional<PassageRecord>>> StoreReader::find_records(
    std::span<const Version> versions) const {
  std::vector<Key> keys(versions.size());
  std::ranges::transform(versions, keys.begin(),
                         [&](Version version) { return make_version_key(shard_, version); });
  std::vector<std::optional<PassageRecord>> records(versions.size());
  LastRun last_run;
  DRIFTLESS_RETURN_IF_ERROR(look_up_rows(Table::kRecords, keys, [&](size_t index, std::string_view value) {
    return decode_record(versions[index], value, last_run, records[index].emplace());
  }));
  return records;
}

Result<std::optional<PassageRecord>> StoreReader::find_record(std::string_view id) const {
  const Result<std::optional<Version>> version = find_version(id);
  DRIFTLESS_RETURN_IF_ERROR(version);
  if (!*version) {
    return std::nullopt;
  }
  return read_record(**version);
}

Result<PassageRecord> StoreReader::read_record(Version version) const {
  Result<std::optional<PassageRecord>> record = find_record(version);
  DRIFTLESS_RETURN_IF_ERROR(record);
  if (!*record) {
    return tables_.report_corruption(fmt::format("live version {} has no record", version));
  }
  return std::move(**record);
}

Result<std::vector<PassageRecord>> StoreReader::read_records(std::span<const std::string_view> ids) const {
  // The passages of a document usually have consecutive versions, which saves the lookups of their IDs.
  auto found =
      find_versions(ids.first(std::min<size_t>(1, ids.size()))).and_then([&](std::vector<Version> versions) {
        while (versions.size() < ids.size()) {
          versions.push_back(versions.back() + 1);
        }
        return find_records(versions);
      });
  if (found && !std::ranges::equal(*found, ids, [](const auto& record, std::string_view id) {
        return record && record->id == id;
      })) {
    found = find_versions(ids).and_then([&](const auto& versions) { return find_records(versions); });
  }
  DRIFTLESS_RETURN_IF_ERROR(found);
  std::vector<PassageRecord> records;
  records.reserve(ids.size());
  for (std::optional<PassageRecord>& record : *found) {
    if (!record) {
      return tables_.report_corruption("a passage that its document's row lists has no record");
    }
    records.push_back(std::move(*record));
  }
  return records;
}

Result<std::optional<PassageRecord>> StoreReader::find_record(Version version) const {
  rocksdb::PinnableSlice value;
  const Result<bool> exists =
      tables_.read_row(Table::kRecords, make_version_key(shard_, version), value, snapshot_);
  DRIFTLESS_RETURN_IF_ERROR(exists);
  if (!*exists) {
    return std::nullopt;
  }
  LastRun last_run;
  std::optional<PassageRecord> record(std::in_place);
  return decode_record(version, value.ToStringView(), last_run, *record).map([&] {
    return std::move(record);
  });
}

Status StoreReader::decode_record(Version version, std::string_view value, LastRun& last_run,
                                  PassageRecord& record) const {
  const Result<bool> is_valid = try_decode_record(version, value, last_run, record);
  DRIFTLESS_RETURN_IF_ERROR(is_valid);
  if (!*is_valid) {
    return tables_.report_corruption(
        fmt::format("the record of version {} is invalid or lacks its run", version));
  }
  return {};
}

Result<bool> StoreReader::try_decode_record(Version version, std::string_view value, LastRun& last_run,
                                            PassageRecord& record) const {
  record.version = version;
  if (!is_run_record(value)) {
    return decode_record_row(value, record);
  }
  if (!decode_run_record(value, record)) {
    return false;
  }
  if (record.run_version != last_run.version) {
    auto run = tables_.read_message<proto::RecordRun>(
        Table::kState, make_record_run_key(shard_, record.run_version), snapshot_);
    DRIFTLESS_RETURN_IF_ERROR(run);
    last_run = {record.run_version, std::move(*run).value_or(proto::RecordRun())};
  }
  const proto::RecordRun& run = last_run.run;
  const Version offset = version - record.run_version;
  if (offset >= run.version_count()) {
    return false;
  }
  record.id = format_passage_id({run.document_id(), run.first_passage_index() + offset});
  record.metadata = run.metadata();
  return true;
}

}  // namespace driftless
