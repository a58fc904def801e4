// Applies the log entries of the migration of moves/protocol.h.
#pragma once

#include "storage/storage_migration.h"

namespace driftless {

[[nodiscard]] Status apply_migration_entry(const EntryContext& context);

}  // namespace driftless
