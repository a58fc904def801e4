// Adds a backup to a repository. The nodes upload the shards, and the gateway the rest.
#pragma once

#include <boost/json/object.hpp>

#include "gateway/backup/repository_access.h"

namespace driftless {

class KeyCache;

// Both return the reply of POST /v1/backups/create.
Task<Result<boost::json::object>> start_repository_backup(const RepositoryAccess& access, KeyCache& keys,
                                                          bool is_full);
Task<Result<boost::json::object>> continue_repository_backup(const RepositoryAccess& access, KeyCache& keys,
                                                             const std::string& backup_id);

}  // namespace driftless
