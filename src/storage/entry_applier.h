// What a log entry means. Private to this module.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/filter.h"
#include "replication/deduplication.h"
#include "storage/store_rows.h"

namespace driftless {

// The part of applying an entry that does not depend on the state.
struct DecodedEntry {
  proto::LogRecord record;
  std::vector<uint64_t> text_hashes;  // One for each mutation of a write.
};
[[nodiscard]] Result<DecodedEntry> decode_entry(const Tables& tables, std::string_view payload);

// Computes the rows that one entry changes. The result depends only on the entry and on the applied
// state, so all replicas agree, also on rejecting it.
class EntryApplier final : private RequestStore {
 public:
  // state is the store's, and is updated in place.
  EntryApplier(const Tables& tables, ShardId shard, proto::ShardState& state, RowBatch& batch);

  // Call once. An error is a storage failure; a rejection is in AppliedEntry::versions.
  [[nodiscard]] Result<AppliedEntry> apply_entry(const CommittedEntry& entry, DecodedEntry decoded);

 private:
  Result<std::optional<proto::RequestRecord>> find_request(std::string_view request_id) override;
  void put_request(std::string_view request_id, const proto::RequestRecord& record) override;
  [[nodiscard]] Status remove_expired_request();

  [[nodiscard]] Status apply_write(proto::WriteBatch& write, std::span<const uint64_t> text_hashes);
  [[nodiscard]] Status apply_mutations(proto::WriteBatch& write, const Filter& access_filter,
                                       std::span<const uint64_t> text_hashes);
  [[nodiscard]] Result<std::optional<PassageRecord>> find_current_record(const std::string& id,
                                                                         Version stored_version) const;
  void remove_record(const PassageRecord& record);
  void write_changes();
  bool accept_settings_revision(uint64_t revision);
  void open_space(const proto::OpenSpace& request);
  void retire_space(SpaceId space);
  [[nodiscard]] Status update_digests(const proto::DigestUpdate& update);

  const Tables& tables_;
  ShardId shard_;
  StoreReader reader_;
  proto::ShardState& state_;
  RowBatch& batch_;
  AppliedEntry applied_;
  // For each ID that this entry has changed, the index of its last change in applied_.changes.
  absl::flat_hash_map<std::string, size_t> last_changes_;
};

}  // namespace driftless
