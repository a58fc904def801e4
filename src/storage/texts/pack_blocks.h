// The files of packs and dictionaries, and the checked blocks of a pack. Private to this module.
#pragma once

#include <rocksdb/status.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace driftless {

// A block ends with the low bytes of its content's hash. A text's hash is seeded with its version.
inline constexpr size_t kTextChecksumBytes = 4;
// Also of the texts of pack formats 1 and 2.
inline constexpr size_t kDirectoryChecksumBytes = 8;

void append_checked_block(std::string& output, std::string_view content, uint64_t seed,
                          size_t checksum_bytes);
std::string_view get_block_content(std::string_view block, size_t checksum_bytes);
// False for a block without content.
bool is_block_intact(std::string_view block, uint64_t seed, size_t checksum_bytes);

// A missing file is damage, and gives Corruption. EIO, a bad sector or a transient fault, gives TryAgain: it
// fails the same reads as damage does, but the bytes may be intact. Other errors, such as the limit of open
// files, give IOError, which fails the database. The const methods are thread-safe.
class PackFile {
 public:
  explicit PackFile(std::string path) : path_(std::move(path)) {}
  PackFile(const PackFile&) = delete;
  PackFile& operator=(const PackFile&) = delete;
  ~PackFile() { close_file(); }

  rocksdb::Status open_file();
  // Opens a new file without a name in directory instead, and writes content. Returns false if it cannot.
  bool create_unnamed_file(const std::string& directory, std::string_view content);
  void close_file();

  const std::string& get_path() const { return path_; }
  int get_descriptor() const { return descriptor_; }
  uint64_t get_size() const;
  // Zero if the file is closed. Does not block.
  int64_t read_modification_time_ns() const;
  // Replaces the content of bytes, which is shorter than size_bytes at the end of the file.
  rocksdb::Status read_bytes(uint64_t offset, size_t size_bytes, std::string& bytes) const;
  // Sets content, also if the block is damaged. It is valid until this thread's next call.
  rocksdb::Status read_block(uint64_t offset, size_t size_bytes, uint64_t seed, size_t checksum_bytes,
                             std::string_view& content) const;

 private:
  rocksdb::Status convert_errno() const;

  int descriptor_ = -1;
  const std::string path_;
};

}  // namespace driftless
