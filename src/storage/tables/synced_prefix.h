// Evidence of what RocksDB's append-only files held at their last sync. Private to this module.
//
// RocksDB takes a damaged or missing end of its write-ahead log or manifest for the effect of a power loss.
// It then returns to an older state, and deletes the files that this state does not name. So each such file
// has a marker with the size and hash of its synced prefix, which is checked before RocksDB runs. A marker is
// a lower bound: it needs no sync of its own, and a lost or damaged one only weakens the check.
#pragma once

#include <rocksdb/file_system.h>

#include <filesystem>
#include <memory>
#include <optional>

namespace driftless {

// Returns the default file system, with markers for the write-ahead logs and manifests that it creates.
std::shared_ptr<rocksdb::FileSystem> create_marking_file_system();

// Returns the number in the name of a write-ahead log or manifest, or zero if it has none.
uint64_t parse_file_number(std::string_view name);

// Files with lower numbers are not verified.
struct MinFileNumbers {
  uint64_t manifest = 0;
  uint64_t log = 0;
};

// Fails with Corruption if a file in directory lacks the prefix that its marker describes. Changes nothing.
rocksdb::Status verify_synced_prefixes(const std::filesystem::path& directory, MinFileNumbers min_numbers);

// Whether the write-ahead log or manifest at path has another birth time than when its marker was created.
// Returns nothing if either time is unknown.
std::optional<bool> is_copied_file(const std::filesystem::path& path);

// Whether is_copied_file is true for a file in directory.
bool has_copied_logs(const std::filesystem::path& directory);

}  // namespace driftless
