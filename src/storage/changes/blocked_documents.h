// The documents whose writes a replica has rejected, because a change by filter has yet to modify them.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <string>
#include <vector>

#include "common/concurrency/mutex.h"

namespace driftless {

// A document waits from its first rejection until the step that has it has ended. Meanwhile the primary
// refuses its writes without logging them. Each key is from get_document_key(). Thread-safe.
class BlockedDocuments {
 public:
  // Call it when the shard rejects a write. schema_revision is the shard's.
  void add_rejection(const std::string& key, uint64_t schema_revision);
  // Whether another write is certain to be rejected too, so that the document need not be read again.
  bool has_current_rejection(const std::string& key, uint64_t schema_revision) const;
  // Call it before the shard applies any entry of a change by filter.
  void invalidate_rejections();

  bool is_waiting(const std::string& key) const;
  bool has_unplanned_keys() const;
  // Returns the waiting documents that are in no step yet, oldest first. Pass each to one of the next two.
  std::vector<std::string> take_unplanned_keys();
  void return_unplanned_keys(std::span<const std::string> keys);
  void release_keys(std::span<const std::string> keys);

  void clear();

 private:
  mutable Mutex mutex_;
  absl::flat_hash_set<std::string> rejected_keys_ GUARDED_BY(mutex_);
  uint64_t schema_revision_ GUARDED_BY(mutex_) = 0;  // Of rejected_keys_.
  absl::flat_hash_set<std::string> waiting_keys_ GUARDED_BY(mutex_);
  std::vector<std::string> unplanned_keys_ GUARDED_BY(mutex_);
};

}  // namespace driftless
