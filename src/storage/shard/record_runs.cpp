#include "storage/shard/record_runs.h"

#include <algorithm>
#include <cstring>

#include "common/passages/document_id.h"
#include "storage/tables/row_cursor.h"

namespace driftless {
namespace {

// What neighboring rows share comes first, so that a table block's compression needs one match for each row.
// The marker and the run's version precede the spaces, and these two precede the code digests.
constexpr size_t kHeaderBytes = 1 + sizeof(Version);
constexpr size_t kTextDigestsBytes = sizeof(uint64_t) + sizeof(ValueDigest);
constexpr size_t kBytesPerSpace = sizeof(SpaceId) + sizeof(uint64_t);

template <typename Value>
void append_value(std::string& row, const Value& value) {
  row.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

template <typename Value>
void consume_value(std::string_view& row, Value& value) {
  std::memcpy(&value, row.data(), sizeof(value));
  row.remove_prefix(sizeof(value));
}

bool continues_run(const PassageRecord& first, PassageLocation first_location, size_t offset,
                   const std::optional<PassageRecord>& record) {
  if (!record || record->version != first.version + offset || record->metadata != first.metadata) {
    return false;
  }
  const std::optional<PassageLocation> location = parse_passage_id(record->id);
  return location && location->document_id == first_location.document_id &&
         location->index == first_location.index + offset;
}

Result<bool> has_record(const Tables& tables, ShardId shard, Version begin, Version end) {
  for (Version group = begin - begin % kGroupVersionCount; group < end; group += kGroupVersionCount) {
    RowCursor records(tables, Table::kRecords, make_version_group_prefix(shard, group));
    records.advance_to_version(begin);
    if (records.has_row() && decode_trailing_number(records.get_key()) < end) {
      return true;
    }
    DRIFTLESS_RETURN_IF_ERROR(records.finish());
  }
  return false;
}

}  // namespace

std::vector<Version> insert_record_runs(ShardId shard, std::span<const PassageChange> changes,
                                        RowBatch& batch) {
  std::vector<Version> run_versions(changes.size());
  for (size_t begin = 0, end = 1; end < changes.size(); begin = end++) {
    const std::optional<PassageRecord>& first = changes[begin].current;
    const std::optional<PassageLocation> location = first ? parse_passage_id(first->id) : std::nullopt;
    while (location && end < changes.size() &&
           continues_run(*first, *location, end - begin, changes[end].current)) {
      ++end;
    }
    if (end - begin > 1) {
      proto::RecordRun run;
      run.set_version_count(end - begin);
      run.set_document_id(std::string(location->document_id));
      run.set_first_passage_index(location->index);
      run.set_metadata(first->metadata);
      batch.insert(Table::kState, make_record_run_key(shard, first->version), run.SerializeAsString());
      std::ranges::fill(std::span(run_versions).subspan(begin, end - begin), first->version);
    }
  }
  return run_versions;
}

std::string encode_run_record(const PassageRecord& record, Version run_version) {
  std::string row(1, '\0');
  row.reserve(kHeaderBytes + kTextDigestsBytes + kBytesPerSpace * record.digests.size());
  append_value(row, run_version);
  for (const LoggedDigest& digest : record.digests) {
    append_value(row, digest.space);
  }
  append_value(row, record.text_hash);
  append_value(row, record.text_digest);
  for (const LoggedDigest& digest : record.digests) {
    append_value(row, digest.code_digest);
  }
  return row;
}

bool decode_run_record(std::string_view value, PassageRecord& record) {
  constexpr size_t kFixedBytes = kHeaderBytes + kTextDigestsBytes;
  if (value.size() < kFixedBytes || (value.size() - kFixedBytes) % kBytesPerSpace != 0) {
    return false;
  }
  record.digests.resize((value.size() - kFixedBytes) / kBytesPerSpace);
  value.remove_prefix(1);
  consume_value(value, record.run_version);
  for (LoggedDigest& digest : record.digests) {
    consume_value(value, digest.space);
  }
  consume_value(value, record.text_hash);
  consume_value(value, record.text_digest);
  for (LoggedDigest& digest : record.digests) {
    consume_value(value, digest.code_digest);
  }
  return true;
}

Status purge_record_runs(const Tables& tables, ShardId shard, std::vector<Version> run_versions,
                         RowBatch& batch) {
  std::ranges::sort(run_versions);
  run_versions.erase(std::ranges::unique(run_versions).begin(), run_versions.end());
  for (const Version begin : run_versions) {
    const Key key = make_record_run_key(shard, begin);
    const auto run = tables.read_message<proto::RecordRun>(Table::kState, key);
    DRIFTLESS_RETURN_IF_ERROR(run);
    // An earlier purge may have deleted it.
    const Result<bool> is_kept =
        *run ? has_record(tables, shard, begin, begin + (*run)->version_count()) : true;
    DRIFTLESS_RETURN_IF_ERROR(is_kept);
    if (!*is_kept) {
      batch.remove(Table::kState, key);
    }
  }
  return {};
}

}  // namespace driftless
