// The rows that changes by filter read and write. Private to this module.
#pragma once

#include "proto/schema.pb.h"
#include "replication/deduplication.h"
#include "storage/changes/change_applier.h"
#include "storage/shard/store_rows.h"

namespace driftless {

// Reads at a RocksDB snapshot, or the latest state if that is null. state is that of the same position.
class TableChangeSource final : public ChangeSource {
 public:
  TableChangeSource(const Tables& tables, ShardId shard, const proto::ShardState& state,
                    const rocksdb::Snapshot* snapshot = nullptr)
      : tables_(tables), shard_(shard), state_(state), snapshot_(snapshot) {}

  Result<std::vector<PassageRecord>> read_document_records(std::string_view passage_id) const override;
  Result<Version> read_document_version(std::string_view passage_id) const override;
  Result<proto::FilterChangeOutcome> read_change_outcome(std::string_view change_id) const override;
  Result<proto::FilterChangeDefinition> read_change_definition(std::string_view change_id) const override;
  Result<proto::SchemaState> read_schema() const override;

 private:
  const Tables& tables_;
  const ShardId shard_;
  const proto::ShardState& state_;
  const rocksdb::Snapshot* const snapshot_;
};

// Stores the effects of the entry at position, except for their passages.
void write_change_rows(ShardId shard, std::string_view change_id, const ChangeEffects& effects,
                       LogPosition position, RequestStore& requests, RowBatch& batch);

}  // namespace driftless
