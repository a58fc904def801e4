// Stores a document's ID and metadata once for the records that one entry writes. Private to this module.
//
// A RecordRun is immutable, and only the entry that writes it makes records refer to it. So the purge can
// delete it without a lock, once none of its versions has a record.
#pragma once

#include <span>

#include "storage/passage_record.h"
#include "storage/tables/row_batch.h"

namespace driftless {

inline Key make_record_run_key(ShardId shard, Version first_version) {
  return std::move(Key(shard, StateRow::kRecordRun).append(first_version));
}

// Inserts the runs of the changes' current records into batch. Returns the run_version of each change.
std::vector<Version> insert_record_runs(ShardId shard, std::span<const PassageChange> changes,
                                        RowBatch& batch);

// The row of a record in a run, which has only its digests.
std::string encode_run_record(const PassageRecord& record, Version run_version);
inline bool is_run_record(std::string_view value) {
  return value.starts_with('\0');  // No RecordRow does.
}
// Sets the digests and the run_version. Returns false if value is invalid.
[[nodiscard]] bool decode_run_record(std::string_view value, PassageRecord& record);

// Adds the deletion of each run that has no record left to batch.
[[nodiscard]] Status purge_record_runs(const Tables& tables, ShardId shard, std::vector<Version> run_versions,
                                       RowBatch& batch);

}  // namespace driftless
