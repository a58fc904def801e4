// Writes a TextPack. Private to this module.
#pragma once

#include <rocksdb/env.h>

#include "storage/texts/text_pack.h"

namespace driftless {

// Versions must ascend, and lie in the pack's range.
class TextPackWriter {
 public:
  // Without a dictionary, only stored rows can be appended.
  [[nodiscard]] static Result<std::unique_ptr<TextPackWriter>> create(const Tables& tables, ShardId shard,
                                                                      uint64_t pack_index,
                                                                      TextDictionaryPointer dictionary);
  // See get_patch_path. A patch has no dictionary, so append_row must not be called.
  [[nodiscard]] static Result<std::unique_ptr<TextPackWriter>> create_patch(const Tables& tables,
                                                                            ShardId shard,
                                                                            uint64_t pack_index);
  // Deletes an unfinished file, which may hold the last free disk space.
  ~TextPackWriter();

  uint64_t get_pack_index() const { return directory_.pack_index(); }
  // Call it before the rows of the runs are appended. A run without a row is not written.
  void add_metadata_runs(const MetadataRuns& runs) { metadata_runs_.add_runs(runs); }
  // row is a serialized StoredPassage.
  [[nodiscard]] Status append_row(Version version, std::string_view row);
  // content comes from a pack with the same dictionary and metadata runs.
  [[nodiscard]] Status append_stored_row(Version version, std::string_view content, bool is_damaged = false);
  // A damaged row keeps its bytes and a wrong checksum, until a repair replaces it. After a read error of
  // the disk it appends nothing, and fails with kUnavailable.
  [[nodiscard]] Status copy_row(const TextPack& pack, size_t slot);
  // Creates or replaces the pack, atomically and durably.
  [[nodiscard]] Status finish();

 private:
  [[nodiscard]] static Result<std::unique_ptr<TextPackWriter>> create_file(const Tables& tables,
                                                                           ShardId shard, uint64_t pack_index,
                                                                           TextDictionaryPointer dictionary,
                                                                           const std::filesystem::path& path);
  TextPackWriter(const Tables& tables, std::filesystem::path path, TextDictionaryPointer dictionary)
      : tables_(tables), path_(std::move(path)), dictionary_(std::move(dictionary)) {}
  [[nodiscard]] Status append_block(std::string_view content, uint64_t seed);
  [[nodiscard]] Status flush_buffer();
  std::string get_temporary_path() const { return path_.string() + ".tmp"; }

  const Tables& tables_;
  const std::filesystem::path path_;
  const TextDictionaryPointer dictionary_;
  std::optional<TextCompressor> compressor_;
  std::unique_ptr<rocksdb::WritableFile> file_;
  std::string buffer_;
  MetadataRuns metadata_runs_;
  proto::PackDirectory directory_;
};

}  // namespace driftless
