// What a log entry means. Private to this module.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "replication/deduplication.h"
#include "replication/write_condition.h"
#include "storage/changes/change_cache.h"
#include "storage/shard/decoded_entry.h"
#include "storage/shard/store_rows.h"
#include "storage/texts/text_block.h"

namespace driftless {

// Computes the rows that one entry changes. The result depends only on the entry and on the applied
// state, so all replicas agree, also on rejecting it.
class EntryApplier final : private RequestStore {
 public:
  // state is the store's, and is updated in place.
  EntryApplier(const Tables& tables, ShardId shard, proto::ShardState& state, RowBatch& batch,
               ChangeCache& change_cache);

  // Call once. An error is a storage failure; a rejection is in AppliedEntry::versions.
  [[nodiscard]] Result<AppliedEntry> apply_entry(const CommittedEntry& entry, DecodedEntry decoded);
  // Null if the batch has a row for each text.
  std::shared_ptr<const TextBlock> get_text_block() const { return text_block_; }

 private:
  Result<std::optional<proto::RequestRecord>> find_request(std::string_view request_id) override;
  void put_request(std::string_view request_id, const proto::RequestRecord& record) override;
  [[nodiscard]] Status remove_expired_request();

  [[nodiscard]] Status apply_write(DecodedEntry& decoded, std::string_view payload);
  [[nodiscard]] Status apply_change_record(proto::FilterChangeRecord& record);
  [[nodiscard]] Status apply_legacy_write(DecodedEntry& decoded, std::string_view payload);
  [[nodiscard]] Result<proto::DocumentLockTable> read_lock_table() const;
  [[nodiscard]] Status change_document_lock(proto::DocumentLockChange change, Epoch epoch);
  [[nodiscard]] Status apply_mutations(DecodedEntry& decoded, const BatchFilters& filters,
                                       proto::DocumentLockTable& lock_table);
  // Returns, by mutation index, the versions that are recorded for write.earlier_batches.
  [[nodiscard]] Result<absl::flat_hash_map<uint32_t, Version>> find_earlier_versions(
      const proto::WriteBatch& write);
  [[nodiscard]] Result<std::optional<PassageRecord>> find_current_record(const std::string& id,
                                                                         Version stored_version) const;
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
  ChangeCache& change_cache_;
  AppliedEntry applied_;
  proto::TextBlockRow block_row_;
  std::shared_ptr<TextBlock> text_block_;
  // For each ID that this entry has changed, the index of its last change in applied_.changes.
  absl::flat_hash_map<std::string, size_t> last_changes_;
};

}  // namespace driftless
