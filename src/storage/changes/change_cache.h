// What a replica keeps in memory about changes by filter. No replicated state depends on it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <span>

#include "common/concurrency/mutex.h"
#include "storage/changes/blocked_documents.h"
#include "storage/changes/change_rule.h"
#include "storage/changes/change_source.h"

namespace driftless {

// Consecutive IDs among the matches of a change, in the order in which they were counted.
struct MatchIds {
  uint64_t first_index = 0;
  std::vector<std::string> ids;
};

// Thread-safe.
class ChangeCache {
 public:
  // The change must be running in source.
  [[nodiscard]] Result<ChangeRulePointer> load_rule(const ChangeSource& source, const std::string& change_id);

  BlockedDocuments& get_blocked_documents() { return blocked_documents_; }

  // No replica has an intact copy of these texts.
  void add_lost_texts(std::span<const Version> versions);
  bool is_text_lost(Version version) const;

  void add_match_ids(const std::string& change_id, MatchIds matches);
  // Returns the next IDs that are still in memory, from first_index on.
  MatchIds list_match_ids(const std::string& change_id, uint64_t first_index) const;

  // Drops the rules, the blocked documents, and the match IDs that were already there at the previous call.
  void expire_entries();

 private:
  struct MatchBatch {
    MatchIds matches;
    uint64_t generation = 0;
  };

  BlockedDocuments blocked_documents_;
  mutable Mutex mutex_;
  absl::flat_hash_map<std::string, ChangeRulePointer> rules_ GUARDED_BY(mutex_);
  absl::flat_hash_set<Version> lost_versions_ GUARDED_BY(mutex_);
  absl::flat_hash_map<std::string, std::deque<MatchBatch>> match_batches_ GUARDED_BY(mutex_);
  uint64_t generation_ GUARDED_BY(mutex_) = 0;
};

}  // namespace driftless
