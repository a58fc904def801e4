// Verifies or restores a backup pack by pack. The nodes read the packs, and the gateway forwards their
// batches.
#pragma once

#include <boost/json/object.hpp>

#include "gateway/api/router.h"
#include "gateway/backup/repository_access.h"

namespace driftless {

struct PackStep {
  std::string backup_id;  // Empty for the latest.
  proto::BackupPackRequest::Purpose purpose = proto::BackupPackRequest::VERIFY;
  std::string filter;
  // Counts the packs in the order of list_pack_positions(). Without it, the step begins with the first pack,
  // or where a full restore was interrupted.
  std::optional<uint32_t> cursor;
  uint64_t attempt_id = 0;  // For RESTORE_ALL. See replication/restore_state.h.
  // For RESTORE_MISSING.
  bool may_remove_walls = false;
  bool has_walls = true;
};

// Returns the reply of POST /v1/backups/verify or /v1/backups/restore.
Task<Result<boost::json::object>> run_pack_step(const RepositoryAccess& access, const ApiRequest& request,
                                                const PackStep& step);

}  // namespace driftless
