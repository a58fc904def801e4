// Reads the text packs of a shard without the rows of its database, which may be damaged.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "common/result.h"
#include "common/types.h"

namespace driftless {

class TextPack;

// Not thread-safe. The files may have superseded versions, so compare each text with a live record.
class PackFiles {
 public:
  PackFiles(const std::filesystem::path& database_directory, ShardId shard);

  ShardId get_shard() const { return shard_; }
  bool is_empty() const;
  // See ShardStore::fetch_intact_passage. It keeps the last pack open, so ask for ascending versions.
  [[nodiscard]] Status fetch_intact_passage(Version version, std::string& row);

 private:
  ShardId shard_;
  std::filesystem::path directory_;
  std::shared_ptr<const TextPack> pack_;
  uint64_t pack_index_ = 0;
};

}  // namespace driftless
