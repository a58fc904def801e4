// The damaged databases in a node's data directory. One may hold the last copy of a write, so only the
// operator deletes it.
#pragma once

#include <filesystem>

#include "common/result.h"

namespace driftless {

// database.corrupt, which is the latest one that has been replaced whole.
std::filesystem::path get_quarantine_path(const std::filesystem::path& data_directory);
// Returns an unused database.corrupt-ID.
std::filesystem::path make_retained_path(const std::filesystem::path& data_directory);

// Renames the closed database to database.corrupt, and an earlier one of that name to database.corrupt-ID.
[[nodiscard]] Status quarantine_directory(const std::filesystem::path& database_directory);

// Whether the peers have received the texts of database.corrupt.
bool is_quarantine_handed_over(const std::filesystem::path& data_directory);
void record_quarantine_handover(const std::filesystem::path& data_directory);

// A checkpoint has a hard link to each file of the closed database, so that a damaged replica can be deleted
// from the running one. retain_checkpoint renames it to database.corrupt-ID.
[[nodiscard]] Status create_checkpoint(const std::filesystem::path& database_directory);
[[nodiscard]] Status retain_checkpoint(const std::filesystem::path& data_directory);
[[nodiscard]] Status remove_checkpoint(const std::filesystem::path& data_directory);

// Fails with kConflict, and with the command that deletes it, while there is a damaged database.
[[nodiscard]] Status check_no_damaged_database(const std::filesystem::path& data_directory);

}  // namespace driftless
