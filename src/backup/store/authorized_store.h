// Ends a caller's access to a repository in the middle of a backup, a prune or a restore.
#pragma once

#include <functional>

#include "backup/store/object_store.h"

namespace driftless {

// Each call of the result fails with the error of check_access, which must be thread-safe, or goes to store.
std::unique_ptr<ObjectStore> create_authorized_store(std::unique_ptr<ObjectStore> store,
                                                     std::function<Status()> check_access);

}  // namespace driftless
