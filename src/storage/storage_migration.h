// How a database reaches the code that knows the formats of earlier releases.
#pragma once

#include "storage/shard_store.h"
#include "storage/vectors/vector_store.h"

namespace driftless {

class Database;
class RequestStore;
class RowBatch;
struct DecodedEntry;

// What the application of one log entry reads and changes.
struct EntryContext {
  const Tables& tables;
  ShardId shard;
  const CommittedEntry& entry;
  DecodedEntry& decoded;
  proto::ShardState& state;
  RequestStore& requests;
  RowBatch& batch;
  AppliedEntry& applied;
};

// Thread-safe. An error is a storage failure.
class StorageMigration {
 public:
  virtual ~StorageMigration() = default;

  // Applies a LogRecord of the kind legacy_write or migration_step.
  [[nodiscard]] virtual Status apply_entry(const EntryContext& context) const = 0;

  // These two may be repeated after a crash.
  // Runs when a database of an earlier format opens, and updates identity except for its format_version.
  [[nodiscard]] virtual Status upgrade_database(const Database& database, const Tables& tables,
                                                proto::DatabaseIdentity& identity) const = 0;
  // Runs whenever a store opens. state is the store's, which nothing else uses meanwhile.
  [[nodiscard]] virtual Status upgrade_store(const Tables& tables, const ShardStore& store,
                                             const VectorFiles& vector_files,
                                             proto::ShardState& state) const = 0;
};

}  // namespace driftless
