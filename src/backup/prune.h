// Removes the backups that a retention policy does not keep, and the objects that no other backup needs. Like
// the functions of catalog.h, it may run beside any of them, and may be killed at any point.
#pragma once

#include <span>

#include "backup/catalog.h"

namespace driftless {

// A complete backup stays if either rule keeps it. The latest one always stays.
struct RetentionPolicy {
  uint32_t keep_last_count = 1;
  int64_t keep_since_time_s = std::numeric_limits<int64_t>::max();  // Compared with the start of a backup.
  // Also for those that follow all complete ones, and may still be running.
  bool aborts_unfinished_backups = false;
};

// Fails unless one of the counts is set.
[[nodiscard]] Result<RetentionPolicy> make_retention_policy(std::optional<uint32_t> keep_last_count,
                                                            std::optional<uint32_t> keep_day_count,
                                                            int64_t time_s);

struct PruneResult {
  std::vector<std::string> removed_ids;
  uint64_t deleted_object_count = 0;
  // False if should_stop has ended it early. Another call continues.
  bool is_finished = true;
  // A backup whose references are unknown, or that has changed meanwhile. While there is one, the packs of
  // removed backups stay, but their keys are deleted.
  std::string blocking_id;
};

// Returns the backups to remove, of entries with ascending IDs. They include each unfinished one that
// precedes a complete one, and each damaged one that precedes all that stay.
std::vector<const BackupEntry*> select_expired_backups(std::span<const BackupEntry> entries,
                                                       const RetentionPolicy& policy);

// should_stop is asked after each batch of deletions. Fails with kConflict, and deletes nothing, if the
// repository lacks its latest start object, or an object of a backup that would replace the removed ones.
[[nodiscard]] Result<PruneResult> prune_repository(ObjectStore& store, const RetentionPolicy& policy,
                                                   const std::function<bool()>& should_stop);

}  // namespace driftless
