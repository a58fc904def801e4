// An immutable file with the texts of one range of versions. Private to this module.
//
// The offsets stay in memory, so a text costs one read of exactly its bytes. See journal/text-storage.md.
#pragma once

#include <rocksdb/env.h>

#include <memory>
#include <set>
#include <vector>

#include "proto/storage.pb.h"
#include "storage/tables.h"

namespace driftless {

// Pack n holds the versions from n * kPackVersionCount up to the next pack's.
inline constexpr Version kPackVersionCount = 8192;

std::filesystem::path get_pack_root(const Tables& tables);
std::filesystem::path get_pack_directory(const Tables& tables, ShardId shard);
std::filesystem::path get_pack_path(const Tables& tables, ShardId shard, uint64_t pack_index);

// Deletes everything in directory except kept_paths. What it cannot delete only takes up space.
void remove_other_files(const std::filesystem::path& directory,
                        const std::set<std::filesystem::path>& kept_paths);

// Thread-safe. It stays readable after its file has been replaced or deleted.
class TextPack {
 public:
  [[nodiscard]] static Result<std::shared_ptr<const TextPack>> open(const Tables& tables, ShardId shard,
                                                                    uint64_t pack_index);

  size_t get_text_count() const { return offsets_.size() - 1; }
  Version get_version(size_t slot) const {
    return first_version_ + (relative_versions_.empty() ? slot : relative_versions_[slot]);
  }
  std::optional<size_t> find_slot(Version version) const;

  // Returns the serialized StoredPassage. It is valid until this thread's next call.
  [[nodiscard]] Result<std::string_view> read_row(size_t slot) const;
  // Whether read_row would succeed. It reports no failure to the database.
  bool is_row_intact(size_t slot) const;

 private:
  TextPack(const Tables& tables, ShardId shard, uint64_t pack_index);
  [[nodiscard]] Status read_directory();
  rocksdb::Status try_read_block(uint64_t offset, size_t size_bytes, uint64_t seed,
                                 std::string_view& content) const;
  [[nodiscard]] Result<std::string_view> read_block(uint64_t offset, size_t size_bytes, uint64_t seed) const;

  const Tables& tables_;
  const ShardId shard_;
  const Version first_version_;
  const std::string path_;
  std::unique_ptr<rocksdb::RandomAccessFile> file_;  // Null if the pack is empty.
  std::vector<uint16_t> relative_versions_;          // Ascending. Empty if the pack has every version.
  std::vector<uint32_t> offsets_;                    // One more than texts.
};

class TextPackWriter {
 public:
  [[nodiscard]] static Result<std::unique_ptr<TextPackWriter>> create(const Tables& tables, ShardId shard,
                                                                      uint64_t pack_index);

  // Deletes an unfinished file, which may hold the last free disk space.
  ~TextPackWriter() { rocksdb::Env::Default()->DeleteFile(get_temporary_path()).PermitUncheckedError(); }

  uint64_t get_pack_index() const { return directory_.pack_index(); }
  // Versions must ascend, and lie in the pack's range. row is a serialized StoredPassage.
  [[nodiscard]] Status append_row(Version version, std::string_view row);
  // Creates or replaces the pack, atomically and durably.
  [[nodiscard]] Status finish();

 private:
  TextPackWriter(const Tables& tables, std::filesystem::path path)
      : tables_(tables), path_(std::move(path)) {}
  [[nodiscard]] Status append_block(std::string_view content, uint64_t seed);
  [[nodiscard]] Status flush_buffer();
  std::string get_temporary_path() const { return path_.string() + ".tmp"; }

  const Tables& tables_;
  const std::filesystem::path path_;
  std::unique_ptr<rocksdb::WritableFile> file_;
  std::string buffer_;
  proto::PackDirectory directory_;
};

}  // namespace driftless
