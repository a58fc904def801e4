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

// Whether the marker of the write-ahead log at path shows that the log which its process wrote before it had
// other content than previous_path, or that there was none. False if either marker does not tell.
bool has_other_predecessor(const std::filesystem::path& path, const std::filesystem::path& previous_path);

// Whether the marker of the write-ahead log at path describes the log before it.
bool has_recorded_predecessor(const std::filesystem::path& path);

// Whether a write-ahead log or manifest in directory has another birth time than when its marker was created.
bool has_copied_logs(const std::filesystem::path& directory);

}  // namespace driftless
