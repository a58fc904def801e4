// Collects documents into blocks and blocks into packs, and uploads those.
#pragma once

#include <span>

#include "backup/store/object_store.h"
#include "proto/backup_repository.pb.h"
#include "storage/passage_record.h"

namespace driftless {

// All live passages of one document, or one plain passage.
struct BackupDocument {
  std::vector<PassageRecord> records;  // By ascending version. Not empty.
  bool is_incomplete = false;          // See DocumentRow.is_incomplete.

  Version get_anchor() const { return records.front().version; }
};

// Returns the checked texts of records, which ascend.
using TextReader = std::function<Result<std::vector<std::string>>(std::span<const PassageRecord> records)>;

// Identifies a sequence of documents without reading their texts.
class BlockFingerprint {
 public:
  void add_document(const BackupDocument& document);
  // Nobody can test a guess of the documents against the result without the block's key.
  uint64_t compute_keyed_value(std::string_view block_key) const;

 private:
  uint64_t hash_ = 0;
};

// Not thread-safe. The arguments must outlive it.
class BackupPackWriter {
 public:
  // Appends each uploaded pack to index.
  BackupPackWriter(ObjectStore& store, std::string backup_id, SpaceId space, TextReader read_texts,
                   proto::BackupShardIndex& index);

  // Anchors must ascend.
  [[nodiscard]] Status add_document(const BackupDocument& document);
  // Makes the next document start a new block.
  [[nodiscard]] Status finish_block();
  // Uploads what remains.
  [[nodiscard]] Status finish_pack();

 private:
  void add_passage(const PassageRecord& record, std::string text);

  ObjectStore& store_;
  const std::string backup_id_;
  const SpaceId space_;
  const TextReader read_texts_;
  proto::BackupShardIndex& index_;

  struct OpenBlock {
    BlockFingerprint fingerprint;
    Version first_anchor = 0;
    Version last_anchor = 0;
    size_t document_count = 0;
    size_t expanded_bytes = 0;
  } block_;
  proto::BackupBlock block_content_;  // Keeps its memory from block to block.

  struct OpenPack {
    proto::PackReference reference;
    proto::BackupPackDirectory directory;
    std::vector<std::string> block_keys;
    std::string bytes;
    Version last_anchor = 0;
    size_t expanded_bytes = 0;
  } pack_;
};

}  // namespace driftless
