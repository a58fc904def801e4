// What a log entry means. Private to this module.
#pragma once

#include "replication/deduplication.h"
#include "storage/changes/change_cache.h"
#include "storage/shard/decoded_entry.h"
#include "storage/shard/document_rows.h"
#include "storage/shard/store_rows.h"
#include "storage/texts/text_block.h"

namespace driftless {

// Computes the rows that one entry changes. The result depends only on the entry and on the applied
// state, so all replicas agree, also on rejecting it.
class EntryApplier final : private RequestStore {
 public:
  // state is the store's, and is updated in place. The caller adds its row to batch.
  EntryApplier(const Tables& tables, ShardId shard, proto::ShardState& state, RowBatch& batch,
               PendingDocumentRows& pending_rows, ChangeCache& change_cache);

  // Call once. An error is a storage failure; a rejection is in AppliedEntry::versions.
  [[nodiscard]] Result<AppliedEntry> apply_entry(const CommittedEntry& entry, DecodedEntry decoded);
  // Null if the batch has a row for each text.
  std::shared_ptr<const TextBlock> get_text_block() const { return text_block_; }

 private:
  Result<std::optional<proto::RequestRecord>> find_request(std::string_view request_id) override;
  void put_request(std::string_view request_id, const proto::RequestRecord& record) override;
  [[nodiscard]] Status remove_expired_request();

  [[nodiscard]] Status apply_record(const CommittedEntry& entry, DecodedEntry& decoded);
  [[nodiscard]] Status apply_write(DecodedEntry& decoded, std::string_view payload);
  [[nodiscard]] Status apply_change_record(proto::FilterChangeRecord& record);
  [[nodiscard]] Status apply_import_record(std::string_view payload);
  void write_changed_texts();
  void write_texts(std::string_view payload);
  bool accept_settings_revision(uint64_t revision);
  void open_space(const proto::OpenSpace& request);
  void retire_space(SpaceId space);
  [[nodiscard]] Status update_digests(const proto::DigestUpdate& update);

  const Tables& tables_;
  ShardId shard_;
  StoreReader reader_;
  proto::ShardState& state_;
  RowBatch& batch_;
  PendingDocumentRows& pending_rows_;
  ChangeCache& change_cache_;
  AppliedEntry applied_;
  proto::TextBlockRow block_row_;
  std::shared_ptr<TextBlock> text_block_;
};

}  // namespace driftless
