// A file that is read and written at offsets, and whose cleared parts take no disk space. Private to this
// module.
#pragma once

#include <rocksdb/status.h>

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <vector>

#include "storage/vectors/cache_policy.h"

namespace driftless {

// The half-open interval [begin, end) of a file's bytes.
struct Extent {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t get_size() const { return end - begin; }
};

// Reads are thread-safe. Changes must come from one thread at a time.
class SparseFile {
 public:
  // on_read_error runs when a read fails with EIO.
  explicit SparseFile(
      std::filesystem::path path, std::function<void()> on_read_error = [] {})
      : path_(std::move(path)), on_read_error_(std::move(on_read_error)) {}
  SparseFile(const SparseFile&) = delete;
  SparseFile& operator=(const SparseFile&) = delete;
  ~SparseFile();

  // Call it first. Creates the file if it is missing.
  rocksdb::Status open_file();
  uint64_t get_size() const { return size_bytes_; }
  // Returns the disk space that the file takes, or zero if that is unknown.
  uint64_t get_allocated_bytes() const;
  const std::filesystem::path& get_path() const { return path_; }

  // Leaves the bytes beyond the end of the file as they are.
  rocksdb::Status read_bytes(uint64_t offset, std::span<std::byte> bytes) const;
  // Changes are not durable until sync_file().
  rocksdb::Status write_bytes(uint64_t offset, std::span<const std::byte> bytes);
  // Overwrites the extents with zeros, and appends the disk blocks that then hold nothing else to
  // zero_blocks. Where no later write reaches those, the caller may free them at any time.
  rocksdb::Status overwrite_extents(std::vector<Extent> extents, std::vector<Extent>& zero_blocks);
  // Makes the extent read as zeros, and frees its whole blocks. Returns false if the file system cannot. It
  // may wait for the device for milliseconds, whatever the size.
  bool free_blocks(Extent blocks) const;
  // Does both, and does not read a large extent.
  rocksdb::Status clear_extents(std::span<const Extent> extents);
  rocksdb::Status sync_file() const;
  // Thread-safe.
  void apply_cache_action(CacheAction action) const;

 private:
  // Reads and writes the range that the ascending extents span, once.
  rocksdb::Status overwrite_window(std::span<const Extent> extents, std::vector<Extent>& zero_blocks);
  rocksdb::Status make_system_error() const;

  const std::filesystem::path path_;
  const std::function<void()> on_read_error_;
  int descriptor_ = -1;
  std::atomic<uint64_t> size_bytes_ = 0;
  uint64_t writeback_offset_ = 0;  // The writeback of the appended bytes before it has been started.
};

}  // namespace driftless
