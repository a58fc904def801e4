// The names of the files that a node creates in its database directory. A symbolic link may lead from there
// to a directory that also has the operator's files, which must not be deleted.
#pragma once

#include <filesystem>

namespace driftless {

// relative_path starts at the database directory.
bool is_database_entry(const std::filesystem::path& relative_path);

// Whether the disk fails the read of CURRENT or IDENTITY with EIO, but not that of a manifest, as it would
// after a fault of the whole disk.
bool has_unreadable_header_file(const std::filesystem::path& database_directory);

// Deletes the database's files at or below path, which starts with database_directory, and the directories
// that become empty. Does not sync.
[[nodiscard]] std::error_code remove_database_entry(const std::filesystem::path& database_directory,
                                                    const std::filesystem::path& path);

}  // namespace driftless
