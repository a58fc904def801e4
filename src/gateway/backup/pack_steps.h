// Verifies or restores a backup pack by pack. The nodes read the packs, and the gateway forwards their
// batches.
#pragma once

#include <boost/json/object.hpp>

#include "access/wall_guard.h"
#include "gateway/api/router.h"
#include "gateway/backup/repository_access.h"
#include "query/filter_binding.h"

namespace driftless {

struct PackStep {
  std::string backup_id;  // Empty for the latest.
  proto::BackupPackRequest::Purpose purpose = proto::BackupPackRequest::VERIFY;
  std::string filter;
  std::vector<UndeclaredField> undeclared_fields;  // Of filter.
  // For VERIFY instead of those two, or null. It is bound as a restore into this cluster would bind it.
  boost::json::value unbound_filter;
  // Counts the packs in the order of list_pack_positions(). Without it, the step begins with the first pack,
  // or where a full restore was interrupted. See PackCursor for values beyond the pack count.
  std::optional<uint32_t> cursor;
  uint64_t attempt_id = 0;  // For RESTORE_ALL. See replication/restore_state.h.
  // For RESTORE_MISSING.
  bool may_remove_walls = false;
  // Null if no wall has to be kept.
  std::shared_ptr<WallGuard> wall_guard;
};

// Returns the reply of POST /v1/backups/verify or /v1/backups/restore.
Task<Result<boost::json::object>> run_pack_step(const RepositoryAccess& access, const ApiRequest& request,
                                                PackStep step);

}  // namespace driftless
