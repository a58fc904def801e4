// Makes the index of one shard from its documents and from the shard's index in an earlier backup.
//
// It reuses each earlier block whose range of anchors still has exactly the same documents, and uploads all
// other documents. The new index gets no key of any other block, so it reveals no deleted or replaced
// passage.
#pragma once

#include "backup/packs/pack_writer.h"

namespace driftless {

// Not thread-safe. store must outlive it.
class ShardBackup {
 public:
  // space is the one whose digests the backup stores.
  ShardBackup(ObjectStore& store, const std::string& backup_id, SpaceId space, TextReader read_texts);

  // Call it first, or not at all. What it finds missing or damaged in the earlier backup is uploaded again.
  [[nodiscard]] Status load_base(const std::string& index_name);
  // Call it for all documents of one state of the shard, by ascending anchor.
  [[nodiscard]] Status add_document(BackupDocument document);
  // Returns the index, whose packs are all stored.
  [[nodiscard]] Result<proto::BackupShardIndex> finish_index();

 private:
  struct BasePack {
    proto::PackReference reference;  // Its passage_count is that of the kept blocks.
    std::vector<bool> is_block_kept;
  };
  struct BaseBlock {
    Version first_anchor = 0;
    Version last_anchor = 0;
    uint64_t fingerprint = 0;
    std::string key;
    uint32_t pack_index = 0;
    uint32_t block_index = 0;
  };

  [[nodiscard]] Status load_base_pack(const proto::PackReference& reference, bool checks_blocks);
  // Keeps or replaces each remaining base block that ends before anchor.
  [[nodiscard]] Status resolve_blocks_before(Version anchor);

  ObjectStore& store_;
  const SpaceId space_;
  const uint32_t sequence_number_;
  proto::BackupShardIndex index_;
  BackupPackWriter writer_;
  std::vector<BasePack> base_packs_;
  std::vector<BaseBlock> base_blocks_;      // The remaining ones, by descending anchors.
  std::vector<BackupDocument> candidates_;  // The documents in the range of the last of those.
};

}  // namespace driftless
