// Deletes the parts of a quarantined database that are behind symbolic links. The operator may reuse their
// directories, so each gets a marker at the quarantine, which any node removes before it uses the directory.
#pragma once

#include <filesystem>
#include <string_view>

#include "common/result.h"

namespace driftless {

// An empty file in database.corrupt. See record_quarantine_handover.
constexpr std::string_view kHandoverMarker = "handed-over";

[[nodiscard]] Status mark_link_targets(const std::filesystem::path& quarantine_directory);
[[nodiscard]] Status remove_link_target_markers(const std::filesystem::path& database_directory);

// Fails with kConflict if another program has left a file among the texts or vectors, or one that is named
// after a table, log or manifest.
[[nodiscard]] Status check_no_foreign_copy(const std::filesystem::path& database_directory);

// Deletes the database's files in quarantine_directory and its link targets. The targets may be mount points,
// so they stay. Skips those that database_directory uses. Fails with kConflict before any deletion if a
// target may hold other files, and after the deletion if quarantine_directory holds some.
[[nodiscard]] Status remove_quarantined_files(const std::filesystem::path& quarantine_directory,
                                              const std::filesystem::path& database_directory);

}  // namespace driftless
