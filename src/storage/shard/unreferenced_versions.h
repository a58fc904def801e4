// Finds the deleted passages that no row lists any more, but that a file still holds because an operator has
// put an older copy of it back. Private to this module.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "storage/tables/tables.h"

namespace driftless {

// Gets some ascending versions of one group, at least one, and removes those that its files lack.
using StoredVersionFilter = absl::FunctionRef<Status(std::vector<Version>& versions)>;

// Returns the stored versions below end that are neither live nor awaiting their purge. The shard must have
// applied all versions below end.
[[nodiscard]] Result<std::vector<Version>> list_unreferenced_versions(
    const Tables& tables, ShardId shard, Version end, StoredVersionFilter keep_stored_versions);

}  // namespace driftless
