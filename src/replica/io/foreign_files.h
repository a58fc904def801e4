// Finds the copies of a database's files that other programs have left in it, which an erasure must not
// delete.
#pragma once

#include <filesystem>

#include "common/result.h"

namespace driftless {

// Fails with kConflict if another program has left a file among the texts or vectors, or one that is named
// after a table, log or manifest.
[[nodiscard]] Status check_no_foreign_copy(const std::filesystem::path& database_directory);

}  // namespace driftless
