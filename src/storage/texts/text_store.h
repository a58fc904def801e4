// The texts of one shard. Private to this module.
//
// A text is written atomically with its log entry, in a TextBlock or as a row of Table::kTexts. It moves on
// from a block to a row when the block gets old, and from either to a TextPack once all versions of that are
// assigned. A pack exists if its StateRow::kPack does. That row lists the purged versions that the file still
// holds. Rows are slow to read, so searches use the tail pack, a temporary copy of most of them.
#pragma once

#include <atomic>
#include <map>
#include <set>
#include <span>

#include "common/concurrency/mutex.h"
#include "storage/passage_record.h"
#include "storage/tables/row_batch.h"
#include "storage/texts/text_block.h"
#include "storage/texts/text_pack_writer.h"

namespace driftless {

inline Key make_pack_key(ShardId shard, uint64_t pack_index) {
  return std::move(Key(shard, StateRow::kPack).append(pack_index));
}

// The const methods are thread-safe. The others need one caller at a time.
class TextStore {
 public:
  TextStore(const Tables& tables, ShardId shard) : tables_(tables), shard_(shard) {}

  // Call it first. Also deletes the files that a crash has left behind.
  [[nodiscard]] Status open_texts();

  // The result includes every pack whose rows had been deleted before the call.
  std::shared_ptr<const PackList> get_packs() const;
  // The result includes every added block whose texts had not moved on before the call.
  std::shared_ptr<const BlockList> get_blocks() const;
  // Thread-safe. Call it before the block's row is written.
  void add_block(std::shared_ptr<const TextBlock> block);
  // Replaces the blocks below end_position by rows.
  [[nodiscard]] Status spill_blocks(LogPosition end_position);

  // See ShardStore::fetch_serialized_passage.
  [[nodiscard]] Status read_row(Version version, std::string& row) const;
  // See ShardStore::fetch_intact_passage.
  [[nodiscard]] Status read_intact_row(Version version, std::string& row) const;
  // See ShardStore::visit_cached_passages.
  void visit_cached_rows(std::span<const Version> versions, PassageRowVisitor visitor) const;
  void prefetch_row(Version version) const;
  // See ShardStore::check_texts.
  [[nodiscard]] Result<Version> check_texts(Version begin, size_t text_count) const;
  // See ShardStore::list_damaged_texts.
  std::vector<Version> list_damaged_texts(Version begin) const;

  // Adds the deletion of the texts to batch, which the caller writes before its next call. None may be in a
  // block.
  [[nodiscard]] Status purge_texts(std::span<const Version> versions, RowBatch& batch);
  // Selects for a rewrite every pack that has a purged or unreferenced text, or whose dictionary has a symbol
  // that only such texts have.
  [[nodiscard]] Status schedule_erasure();

  // Writes or extends the tail pack if it lacks many rows.
  [[nodiscard]] Result<bool> update_tail_pack(Version last_version);
  // See ShardStore. The first is thread-safe.
  bool is_load_tail_pack_due(Version last_version) const;
  [[nodiscard]] Result<bool> update_load_tail_pack(Version last_version);

  // Also true while a pack is unreadable, because it may hold any text of its range.
  bool has_pack_to_rewrite() const;
  bool has_pack_to_write(Version last_version) const;
  // Creates or rewrites one pack, if there is one to write.
  [[nodiscard]] Status write_next_pack(Version last_version);
  // While this is set, write_next_pack() does not pause for searches. Thread-safe.
  void set_pack_awaited(bool is_awaited) { is_pack_awaited_ = is_awaited; }
  // Stores the replacements durably: in a rewritten pack or, if read errors prevent that, in its patch.
  [[nodiscard]] Status replace_texts(uint64_t pack_index, TextReplacements replacements);

 private:
  // Writes the pack again, without its purged texts. If the disk fails the read of a live text that has no
  // replacement, it leaves the file as it is, and fails with kUnavailable.
  [[nodiscard]] Status rewrite_pack(uint64_t pack_index, const TextReplacements& replacements = {});
  [[nodiscard]] Status extend_patch(uint64_t pack_index, const TextReplacements& replacements);
  [[nodiscard]] Status create_pack(uint64_t pack_index, bool has_backlog);
  // Returns the rows of one group of versions that have no pack yet.
  [[nodiscard]] Result<TextRows> read_unpacked_group(Version first_version) const;
  // Returns the intact rows of the live versions in one group.
  [[nodiscard]] Result<TextRows> read_live_group(Version first_version,
                                                 const TextReplacements& replacements) const;
  // Both write the rows of pack that are not in the ascending purged_versions.
  [[nodiscard]] Status copy_rows(const TextPack& pack, std::span<const Version> purged_versions,
                                 TextPackWriter& writer);
  [[nodiscard]] Status recompress_rows(const TextPack& pack, std::span<const Version> purged_versions,
                                       const TextReplacements& replacements, TextPackWriter& writer);
  bool read_block_row(Version version, std::string& row) const;
  // Returns false unless the row is in a block or in the database's memory.
  bool try_read_unpacked_row(Version version, std::string& row) const;
  // Writes batch, together with the deletion of the first block_count blocks.
  [[nodiscard]] Status remove_blocks(size_t block_count, RowBatch& batch);
  [[nodiscard]] Result<bool> is_live(Version version) const;
  // False for null, and for a dictionary that no pack may be written with any more.
  bool is_usable(const TextDictionaryPointer& dictionary) const;
  // Makes the dictionary unusable if it holds deleted text.
  [[nodiscard]] Status check_dictionary(const TextDictionaryPointer& dictionary);
  // Also sets compressor_.
  [[nodiscard]] Result<TextDictionaryPointer> choose_dictionary(uint64_t pack_index,
                                                                const TextReplacements& replacements,
                                                                bool may_train_rival = true);
  // Deletes the dictionaries that no pack uses, and what a crash has left behind.
  [[nodiscard]] Status remove_unused_files() const;
  std::shared_ptr<const TextPack> find_extendable_tail_pack() const;
  void set_tail_pack(std::shared_ptr<const TextPack> pack, Version end);
  // Ignores the failed read of a superseded text, which a rewrite then omits.
  [[nodiscard]] Status check_read_status(Version version, Status status);
  // Adds the pack's rows of Table::kState to batch.
  [[nodiscard]] Status publish_pack(TextPackWriter& writer, bool has_verified_rows, RowBatch& batch);
  void set_pack(uint64_t pack_index, std::shared_ptr<const TextPack> pack);
  std::optional<uint64_t> find_due_rewrite() const EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] Result<proto::SupersededVersions> read_purged_versions(uint64_t pack_index) const;
  void record_purged_count(uint64_t pack_index, size_t purged_count, const TextPack& pack);

  const Tables& tables_;
  const ShardId shard_;
  mutable Mutex mutex_;
  std::shared_ptr<const PackList> packs_ GUARDED_BY(mutex_);
  std::shared_ptr<const BlockList> blocks_ GUARDED_BY(mutex_) = std::make_shared<BlockList>();
  std::shared_ptr<const TextPack> tail_pack_ GUARDED_BY(mutex_);  // May be null.
  Version tail_pack_end_ = 0;
  std::atomic<Version> load_tail_end_ = 0;  // Follows the last_version of update_load_tail_pack().
  // A pack stays here until its rewrite has finished.
  mutable std::set<uint64_t> packs_to_rewrite_ GUARDED_BY(mutex_);
  // By pack index, for those whose last rewrite met a read error.
  std::map<uint64_t, TimePoint> rewrite_retry_times_ GUARDED_BY(mutex_);
  std::set<uint64_t> packs_with_purged_texts_;
  // The IDs of the dictionaries in which an erasure has found deleted text.
  std::set<uint64_t> erased_dictionary_ids_;
  // That of the last pack. It is kept while packs are being written.
  std::shared_ptr<const TextCompressor> compressor_;
  bool is_compressor_idle_ = false;
  std::atomic<bool> is_pack_awaited_ = false;
  bool has_unsynced_purge_ = true;
};

}  // namespace driftless
