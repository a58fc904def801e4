// Collects the keys that a store's entries change, for the copier of a child. Private to this module.
#pragma once

#include <set>

#include "storage/shard/store_view.h"
#include "storage/shard_copier.h"
#include "storage/tables/row_batch.h"

namespace driftless {

// The rows that a child gets verbatim. It derives the others from its passages.
inline constexpr std::array kInheritedStateRows = {StateRow::kRequestRecord, StateRow::kRequestId,
                                                   StateRow::kDeletedMetadata};

struct TrackedChanges {
  std::set<Version> deleted_versions;
  std::set<std::string> row_keys;  // Of kInheritedStateRows, without the shard's prefix.

  void add_batch(const Tables& tables, const RowBatch& batch);
};

// What a copier needs of a store. Thread-safe.
class TrackedStore {
 public:
  virtual ~TrackedStore() = default;

  // Adds the changes of all later entries to `changes`, until that expires.
  virtual void track_changes(std::weak_ptr<TrackedChanges> changes) = 0;
  // Pins the applied state. before_pin may access tracked changes, which are then those up to that state.
  virtual std::unique_ptr<const PinnedShard> pin_shard(absl::FunctionRef<void()> before_pin) const = 0;
};

std::unique_ptr<ShardCopier> create_shard_copier(TrackedStore& parent, const TrackedStore& child,
                                                 ShardCopyOptions options);

}  // namespace driftless
