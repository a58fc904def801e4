// The rows of Table::kState that only releases before 0.3.0 wrote. The end of the migration deletes them.
#pragma once

#include <string>
#include <vector>

#include "storage/storage_migration.h"
#include "storage/tables/tables.h"

namespace driftless::legacy {

// Returns what follows the kind in the keys of the shard's rows.
[[nodiscard]] Result<std::vector<std::string>> list_state_keys(const EntryContext& context, StateRow kind);

[[nodiscard]] Status remove_state_rows(const EntryContext& context, StateRow kind);

}  // namespace driftless::legacy
