// The RocksDB instance that all replicas of a node share.
#pragma once

#include <filesystem>
#include <memory>

#include "common/result.h"
#include "storage/shard_store.h"

namespace driftless {

// Thread-safe. It must outlive the stores and views that it returns.
class Database {
 public:
  // Creates the directory if it is missing.
  [[nodiscard]] static Result<std::unique_ptr<Database>> open(const std::filesystem::path& directory);
  ~Database();

  // Returns the shard's store, which is empty if the database has none.
  [[nodiscard]] Result<std::shared_ptr<ShardStore>> open_shard(ShardId shard);
};

}  // namespace driftless
