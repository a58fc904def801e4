// The texts of one shard. Private to this module.
//
// A text is first a row of Table::kTexts, written atomically with the rest of its log entry. Once all
// versions of a pack are assigned, their rows move into a TextPack. A pack exists if its StateRow::kPack
// does. That row lists the purged versions that the file still holds, until it is rewritten without them.
#pragma once

#include <set>
#include <span>

#include "common/mutex.h"
#include "storage/passage_record.h"
#include "storage/row_batch.h"
#include "storage/text_pack_writer.h"

namespace driftless {

using PackList = std::vector<std::shared_ptr<const TextPack>>;  // By pack index.

inline Key make_pack_key(ShardId shard, uint64_t pack_index) {
  return std::move(Key(shard, StateRow::kPack).append(pack_index));
}

// The const methods are thread-safe. The others need one caller at a time.
class TextStore {
 public:
  TextStore(const Tables& tables, ShardId shard) : tables_(tables), shard_(shard) {}

  // Call it first. Also deletes the files that a crash has left behind.
  [[nodiscard]] Status open_packs();

  // The result includes every pack whose rows had been deleted before the call.
  std::shared_ptr<const PackList> get_packs() const;
  // See ShardStore::fetch_serialized_passage.
  [[nodiscard]] Status read_row(Version version, std::string& row) const;
  [[nodiscard]] bool try_read_row(Version version, std::string& row) const;
  void prefetch_row(Version version) const;
  // See ShardStore::check_texts.
  [[nodiscard]] Result<TextCheck> check_texts(Version begin, size_t text_count) const;

  // Adds the deletion of the texts to batch, which the caller writes before its next call.
  [[nodiscard]] Status purge_texts(std::span<const Version> versions, RowBatch& batch);
  // Selects for a rewrite every pack that has a purged text, or a superseded one in its dictionary.
  [[nodiscard]] Status schedule_erasure();

  bool has_pack_to_rewrite() const;
  bool has_pack_to_write(Version last_version) const;
  // Creates or rewrites one pack, if there is one to write.
  [[nodiscard]] Status write_next_pack(Version last_version);
  // Writes the pack again, without its purged texts.
  [[nodiscard]] Status rewrite_pack(uint64_t pack_index, const TextReplacements& replacements = {});

 private:
  [[nodiscard]] Status create_pack(uint64_t pack_index, bool has_backlog);
  [[nodiscard]] Result<bool> is_live(Version version) const;
  // False for null.
  [[nodiscard]] Result<bool> has_only_live_sources(const TextDictionaryPointer& dictionary) const;
  [[nodiscard]] Result<TextDictionaryPointer> choose_dictionary(uint64_t pack_index,
                                                                TextDictionary::RowSource read_sample) const;
  [[nodiscard]] Status publish_pack(TextPackWriter& writer);
  [[nodiscard]] Result<proto::SupersededVersions> read_purged_versions(uint64_t pack_index) const;
  void record_purged_count(uint64_t pack_index, size_t purged_count, const TextPack& pack);

  const Tables& tables_;
  const ShardId shard_;
  mutable Mutex mutex_;
  std::shared_ptr<const PackList> packs_ GUARDED_BY(mutex_);
  // A pack stays here until its rewrite has finished.
  mutable std::set<uint64_t> packs_to_rewrite_ GUARDED_BY(mutex_);
  std::set<uint64_t> packs_with_purged_texts_;
  bool has_unsynced_purge_ = true;
};

}  // namespace driftless
