// Reads and encodes the passage rows of one store. Private to this module.
#pragma once

#include <absl/functional/function_ref.h>

#include "replication/types.h"
#include "storage/passage_record.h"
#include "storage/shard_store.h"
#include "storage/tables/row_batch.h"

namespace driftless {

// Returns the stored row of a record that was read from the store.
std::string encode_record(const PassageRecord& record);
// run_version is zero for a record outside any run.
std::string encode_record(const PassageRecord& record, Version run_version);

void put_log_start(RowBatch& batch, ShardId shard, LogPoint last_trimmed);

const proto::SpaceState* find_open_space(const proto::ShardState& state, SpaceId space);

// Reads at a RocksDB snapshot, or the latest state if that is null.
class StoreReader {
 public:
  // Saves reading a run again for each of its records.
  struct LastRun {
    Version version = 0;
    proto::RecordRun run;
  };

  StoreReader(const Tables& tables, ShardId shard, const rocksdb::Snapshot* snapshot = nullptr)
      : tables_(tables), shard_(shard), snapshot_(snapshot) {}

  [[nodiscard]] Result<proto::ShardState> read_state() const;
  [[nodiscard]] Result<std::optional<Version>> find_version(std::string_view id) const;
  // An unknown ID gets version 0.
  [[nodiscard]] Result<std::vector<Version>> find_versions(std::span<const std::string_view> ids) const;
  [[nodiscard]] Result<std::optional<PassageRecord>> find_record(std::string_view id) const;
  // The version must be live.
  [[nodiscard]] Result<PassageRecord> read_record(Version version) const;
  // The IDs must be live.
  [[nodiscard]] Result<std::vector<PassageRecord>> read_records(std::span<const std::string_view> ids) const;
  [[nodiscard]] Result<std::optional<PassageRecord>> find_record(Version version) const;
  [[nodiscard]] Result<std::vector<std::optional<PassageRecord>>> find_records(
      std::span<const Version> versions) const;
  // Overwrites record, and reuses its memory.
  [[nodiscard]] Status decode_record(Version version, std::string_view value, LastRun& last_run,
                                     PassageRecord& record) const;
  // Returns false if value is invalid or lacks its run, and reports no corruption for that.
  [[nodiscard]] Result<bool> try_decode_record(Version version, std::string_view value, LastRun& last_run,
                                               PassageRecord& record) const;

 private:
  using ValueVisitor = absl::FunctionRef<Status(size_t key_index, std::string_view value)>;
  // Looks all keys up in one call, which overlaps their cache misses, and visits the rows that exist.
  [[nodiscard]] Status look_up_rows(Table table, std::span<const Key> keys, ValueVisitor visit_row) const;

  const Tables& tables_;
  ShardId shard_;
  const rocksdb::Snapshot* snapshot_;
};

}  // namespace driftless
