// An immutable file with the texts of one range of versions. Private to this module.
//
// The offsets stay in memory, so a text costs one read of exactly its bytes. See journal/text-storage.md.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "storage/passage_record.h"
#include "storage/tables/tables.h"
#include "storage/texts/block_offsets.h"
#include "storage/texts/pack_blocks.h"
#include "storage/texts/passage_runs.h"
#include "storage/texts/text_dictionary.h"

namespace driftless {

inline constexpr uint32_t kPackFormatVersion = 3;
// Pack n holds the versions from n * kPackVersionCount up to the next pack's.
inline constexpr Version kPackVersionCount = 8192;

// Whether a read of a pack has failed because of one damaged text, and not because the database has.
bool is_text_damage(const Error& error);

std::filesystem::path get_pack_root(const Tables& tables);
std::filesystem::path get_pack_directory(const std::filesystem::path& database_directory, ShardId shard);
std::string get_pack_name(uint64_t pack_index);
std::filesystem::path get_pack_directory(const Tables& tables, ShardId shard);
std::filesystem::path get_pack_path(const Tables& tables, ShardId shard, uint64_t pack_index);
// A patch is an uncompressed pack with copies of damaged texts. It exists while read errors prevent the
// rewrite of their pack.
std::filesystem::path get_patch_path(const Tables& tables, ShardId shard, uint64_t pack_index);

// Replaces the shard's packs by hard links to those in source_directory, which hold the same texts, and links
// their dictionaries. It stops at a failure, and each pack stays readable.
void link_pack_files(const Tables& tables, ShardId shard, const std::filesystem::path& source_directory);

// Deletes the database's files in directory except kept_paths.
[[nodiscard]] Status remove_other_files(const Tables& tables, const std::filesystem::path& directory,
                                        const std::set<std::filesystem::path>& kept_paths);

class TextPack;
using PackList = std::vector<std::shared_ptr<const TextPack>>;  // By pack index.

// Thread-safe. It stays readable after its file has been replaced or deleted.
//
// Damage in a pack is no failure of the database. A read of a damaged text fails with kUnavailable, and the
// pack records the version until a repair replaces the pack. A block without content is a damaged text.
//
// Checksums do not show that the file belongs to the shard's history. See pack_verification.h.
class TextPack {
 public:
  // If the file is missing, or its directory or dictionary is damaged, the pack has every version as a
  // damaged text.
  [[nodiscard]] static Result<std::shared_ptr<const TextPack>> open(const Tables& tables, ShardId shard,
                                                                    uint64_t pack_index);
  // The same for a file of a database that is closed or damaged. No failure is reported to that database.
  [[nodiscard]] static Result<std::shared_ptr<const TextPack>> open_detached(
      const std::filesystem::path& path, ShardId shard, uint64_t pack_index);
  // Returns null if the pack has no patch.
  [[nodiscard]] Result<std::shared_ptr<const TextPack>> open_patch() const;
  // Reads the patch into memory, from where its texts replace the damaged ones.
  [[nodiscard]] Status load_patch() const;
  bool has_patch() const { return has_patch_; }
  // Writes a pack without a name or a directory, which vanishes with the object. frames are compressed with
  // dictionary, and ascend. They follow the rows of prefix, which is null or a temporary pack with that
  // dictionary. runs describes both. Returns null if a file cannot be read or written.
  static std::shared_ptr<const TextPack> create_temporary(const Tables& tables, ShardId shard,
                                                          uint64_t pack_index,
                                                          TextDictionaryPointer dictionary, PassageRuns runs,
                                                          const TextPack* prefix, const TextRows& frames);
  TextPack(const TextPack&) = delete;
  TextPack& operator=(const TextPack&) = delete;

  uint64_t get_index() const { return first_version_ / kPackVersionCount; }
  size_t get_text_count() const { return offsets_.get_block_count(); }
  Version get_version(size_t slot) const {
    return first_version_ + (relative_versions_.empty() ? slot : relative_versions_[slot]);
  }
  std::optional<size_t> find_slot(Version version) const;
  // Null if the pack is empty, or uncompressed as in format version 1.
  const TextDictionaryPointer& get_dictionary() const { return dictionary_; }
  const PassageRuns& get_runs() const { return runs_; }
  // Ascending.
  std::vector<Version> list_versions() const;
  // False if open could not read the file. The file may hold the only copy of its texts, so only a repair
  // replaces it.
  bool is_readable() const { return is_readable_; }
  // Whether it is unreadable because the disk failed a read, so that a later open may succeed.
  bool has_open_read_error() const { return has_open_read_error_; }
  bool is_file_missing() const;

  // A hash of the directory and of the modification time that the file had when it was opened.
  uint64_t get_stamp() const { return stamp_; }
  int64_t read_modification_time_ns() const { return file_.read_modification_time_ns(); }
  // Records that the file matches the records while it has modification_time_ns, by default that of the
  // stamp.
  void mark_verified(std::optional<int64_t> modification_time_ns = {}) const;
  // A write changes the time before the bytes, so a true result covers all earlier reads. False with a patch.
  bool is_verified() const;

  // Records that the text of version has to be repaired. Returns the error for its reader.
  tl::unexpected<Error> report_damage(Version version, std::string_view cause) const;
  bool has_damaged_texts() const { return has_damaged_texts_.load(std::memory_order_relaxed); }
  // Verifies the checksums of the texts in [begin, end), and records the damaged ones.
  void check_rows(Version begin, Version end) const;
  // The recorded versions, ascending.
  std::vector<Version> list_damaged_versions() const;

  // Replaces row by the serialized StoredPassage, or clears it if the pack lacks version.
  [[nodiscard]] Status read_row(Version version, std::string& row) const;
  // See ShardStore::fetch_intact_passage.
  [[nodiscard]] Status read_intact_row(Version version, std::string& row) const;
  void prefetch_row(Version version) const;
  // Visits the intact rows of verified packs that are in the page cache, without blocking. packs are
  // consecutive.
  static void visit_cached_rows(std::span<const std::shared_ptr<const TextPack>> packs,
                                std::span<const Version> versions, PassageRowVisitor visitor);

  // Sets content to the stored form of a row, also if it is damaged. It is valid until this thread's next
  // read. It has no value after a read error of the disk, which leaves open whether the row is intact.
  [[nodiscard]] Status read_stored_row(size_t slot, std::optional<std::string_view>& content) const;
  // Converts the stored form of an intact row into the serialized StoredPassage.
  bool decode_row(Version version, std::string_view content, std::string& row) const;
  bool is_directory_intact() const;

 private:
  class CachedRowReader;

  TextPack(const Tables* tables, ShardId shard, uint64_t pack_index, std::string path);
  [[nodiscard]] static Result<std::shared_ptr<const TextPack>> open_file(const Tables* tables, ShardId shard,
                                                                         uint64_t pack_index,
                                                                         std::string path);
  // Sets content to the patch's copy of a damaged text. Without one, it reports the damage.
  [[nodiscard]] Status read_patched_row(Version version, std::string_view damage_cause,
                                        std::optional<std::string_view>& content) const;
  [[nodiscard]] Status check_status(const rocksdb::Status& status) const;
  // Converts the rows of earlier formats.
  rocksdb::Status read_directory(proto::PackDirectory& directory, proto::PackRows& rows) const;
  rocksdb::Status load_directory(proto::PackDirectory& directory, proto::PackRows& rows);

  const Tables* const tables_;  // Null if the pack is detached.
  const ShardId shard_;
  const Version first_version_;
  const int cached_read_flags_;
  uint32_t checksum_bytes_ = kTextChecksumBytes;
  PackFile file_;  // Closed if the pack is empty.
  TextDictionaryPointer dictionary_;
  std::vector<uint16_t> relative_versions_;  // Ascending. Empty if the pack has every version.
  BlockOffsets offsets_;
  PassageRuns runs_;
  uint64_t stamp_ = 0;
  int64_t stamp_time_ns_ = 0;
  mutable std::atomic<int64_t> verified_time_ns_ = INT64_MIN;
  bool is_temporary_ = false;
  bool is_readable_ = true;
  bool has_open_read_error_ = false;
  mutable std::atomic<bool> has_damaged_texts_ = false;
  mutable std::atomic<bool> has_patch_ = false;
  mutable Mutex mutex_;
  // In the stored form of this pack. No entry is changed or removed.
  mutable std::map<Version, std::string> patched_rows_ GUARDED_BY(mutex_);
  mutable std::set<Version> damaged_versions_ GUARDED_BY(mutex_);
};

}  // namespace driftless
