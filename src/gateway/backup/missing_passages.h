// Adds to a live shard the passages of a backup that it lacks.
#pragma once

#include "access/wall_guard.h"
#include "gateway/write/shard_write.h"
#include "proto/backup_repository.pb.h"

namespace driftless {

// Passages of the backup that match the filter.
struct RestoreCounts {
  uint64_t matched = 0;
  uint64_t restored = 0;
  // Missing ones that stay so, because their documents have changed since the backup.
  uint64_t changed = 0;
  // Likewise, because they may have had other metadata since the backup.
  uint64_t withheld = 0;
  // Likewise, because the schema refuses their documents, or those exceed what one write can hold.
  uint64_t refused = 0;
  // Missing ones that a later pass of AttachmentRules decides.
  uint64_t deferred = 0;

  RestoreCounts& operator+=(const RestoreCounts& other);
};

// An attachment returns only within the walls of all e-mails that contain it, which may be missing too. So
// pass N over a backup restores the documents that N e-mails contain, and defers the deeper ones.
struct AttachmentRules {
  // Exceeds the nesting that `load` accepts, and bounds the passes for metadata that a client has written.
  static constexpr size_t kLastPassIndex = 32;

  WallGuard* wall_guard = nullptr;  // Null if no wall has to be kept.
  size_t pass_index = 0;
};

// restore has whole documents. A document gets its missing passages atomically, and only if all its present
// ones are as in the backup. conditions has no documents. The result's `matched` is zero.
Task<Result<RestoreCounts>> restore_missing_passages(const GatewayContext& context,
                                                     proto::RestoreBatch& restore,
                                                     const proto::MissingRestore& conditions,
                                                     AttachmentRules attachments,
                                                     ClientConnection connection);

}  // namespace driftless
