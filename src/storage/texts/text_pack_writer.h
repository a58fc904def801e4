// Writes a TextPack. Private to this module.
#pragma once

#include <rocksdb/env.h>

#include "storage/texts/text_pack.h"

namespace driftless {

// Versions must ascend, and lie in the pack's range.
class TextPackWriter {
 public:
  // dictionary is null for uncompressed rows.
  [[nodiscard]] static Result<std::unique_ptr<TextPackWriter>> create(const Tables& tables, ShardId shard,
                                                                      uint64_t pack_index,
                                                                      TextDictionaryPointer dictionary);
  // See get_patch_path. A patch has no dictionary.
  [[nodiscard]] static Result<std::unique_ptr<TextPackWriter>> create_patch(const Tables& tables,
                                                                            ShardId shard,
                                                                            uint64_t pack_index);
  // Deletes an unfinished file, which may hold the last free disk space.
  ~TextPackWriter();

  uint64_t get_pack_index() const { return directory_.pack_index(); }
  // A run without a row is not written.
  void add_runs(const PassageRuns& runs) { runs_.add_runs(runs); }
  // content is the row's stored form for those runs, compressed with the dictionary. A damaged row keeps its
  // bytes and gets a wrong checksum, until a repair replaces it.
  [[nodiscard]] Status append_stored_row(Version version, std::string_view content, bool is_damaged = false);
  // pack has the same dictionary and runs. After a read error of the disk it appends nothing, and fails with
  // kUnavailable.
  [[nodiscard]] Status copy_row(const TextPack& pack, size_t slot);
  // Creates or replaces the pack atomically and durably, after the files of its dictionary.
  [[nodiscard]] Status finish();

 private:
  [[nodiscard]] static Result<std::unique_ptr<TextPackWriter>> create_file(const Tables& tables,
                                                                           ShardId shard, uint64_t pack_index,
                                                                           TextDictionaryPointer dictionary,
                                                                           const std::filesystem::path& path);
  TextPackWriter(const Tables& tables, std::filesystem::path path, TextDictionaryPointer dictionary)
      : tables_(tables), path_(std::move(path)), dictionary_(std::move(dictionary)) {}
  [[nodiscard]] Status append_block(std::string_view content, uint64_t seed, size_t checksum_bytes);
  [[nodiscard]] Status flush_buffer();
  std::string get_temporary_path() const { return path_.string() + ".tmp"; }

  const Tables& tables_;
  const std::filesystem::path path_;
  const TextDictionaryPointer dictionary_;
  std::unique_ptr<rocksdb::WritableFile> file_;
  std::string buffer_;
  PassageRuns runs_;
  std::vector<Version> versions_;
  proto::PackRows rows_;
  proto::PackDirectory directory_;
};

}  // namespace driftless
