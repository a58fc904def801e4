// What a node's wiring passes to its databases.
#pragma once

#include "storage/storage_migration.h"

namespace driftless {

const StorageMigration& get_storage_migration();

}  // namespace driftless
