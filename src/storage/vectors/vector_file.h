// The stored vectors of one shard in one space. Private to this module. docs/storage.md specifies the format.
//
// A vector's slot follows from its version, so a repair overwrites it in place and causes no compaction. The
// file needs no atomicity: every vector can be recomputed, and a slot that fails its checksum counts as
// empty.
#pragma once

#include <absl/functional/function_ref.h>
#include <rocksdb/status.h>

#include <atomic>
#include <filesystem>

#include "common/concurrency/mutex.h"
#include "storage/shard_store.h"

namespace driftless {

// Thread-safe.
class VectorFile {
 public:
  explicit VectorFile(std::filesystem::path path) : path_(std::move(path)) {}
  VectorFile(const VectorFile&) = delete;
  VectorFile& operator=(const VectorFile&) = delete;
  ~VectorFile();

  // Call it first. Creates the file if it is missing.
  rocksdb::Status open_file();

  // Skips the versions that have been erased. Not durable until sync_file().
  rocksdb::Status write_vectors(std::span<const StoredVector> vectors);
  // Visits the occupied slots of range in ascending order. Takes memory in proportion to the range.
  rocksdb::Status visit_vectors(VersionRange range,
                                absl::FunctionRef<void(const StoredVector&)> visitor) const;
  // Overwrites the slot with zeros, and frees its disk blocks if they hold no other vector.
  rocksdb::Status erase_vector(Version version);
  rocksdb::Status sync_file() const;

 private:
  // Leaves the bytes beyond the end of the file as they are.
  rocksdb::Status read_bytes(uint64_t offset, std::span<std::byte> bytes) const;
  rocksdb::Status write_bytes(uint64_t offset, std::span<const std::byte> bytes) const;
  rocksdb::Status make_system_error() const;
  bool is_erased(Version version) const { return version < are_erased_.size() && are_erased_[version]; }

  const std::filesystem::path path_;
  int descriptor_ = -1;
  SharedMutex erasure_mutex_;  // Exclusive from finding a block empty until it is freed.
  // By version. A repair or a backfill may write from a view that is older than the purge. No view is older
  // than this object.
  std::vector<bool> are_erased_;
  std::atomic<uint64_t> written_bytes_ = 0;
};

}  // namespace driftless
