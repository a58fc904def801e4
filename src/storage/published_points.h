// A second copy of each log's published point, outside RocksDB. It tells whether a damaged database holds
// acknowledged writes that its shard has dropped.
#pragma once

#include <atomic>
#include <filesystem>
#include <future>
#include <map>
#include <memory>

#include "common/result.h"
#include "common/types.h"
#include "replication/types.h"

namespace rocksdb {
class RandomRWFile;
}

namespace driftless {

class Tables;

inline constexpr std::string_view kPublishedFileName = "published";

// Omits the shards whose records are missing or damaged. The database need not be open.
std::map<ShardId, LogPoint> read_published_points(const std::filesystem::path& database_directory);

// Thread-safe, but a sync must end before the next one starts.
class PublishedPointFile {
 public:
  [[nodiscard]] static Result<std::unique_ptr<PublishedPointFile>> open(const Tables& tables);
  ~PublishedPointFile();

  // LogPoint{} says that the database has no published entry of shard.
  [[nodiscard]] Status write_point(ShardId shard, LogPoint point);
  // Makes the earlier writes durable on another thread, so that the caller can sync the log meanwhile.
  [[nodiscard]] std::future<Status> start_sync();

 private:
  explicit PublishedPointFile(const Tables& tables);

  const Tables& tables_;
  std::unique_ptr<rocksdb::RandomRWFile> file_;
  std::atomic<bool> has_unsynced_writes_ = false;
};

}  // namespace driftless
