// Whole-file reads and durable writes.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "common/result.h"

namespace driftless {

[[nodiscard]] Result<std::string> read_file(const std::filesystem::path& path);

// Returns when the file was created, which no copy preserves, or zero if the file system does not tell.
int64_t read_birth_time_ns(const std::filesystem::path& path);

// Makes the creations, renames and removals in a directory durable.
[[nodiscard]] Status sync_directory(const std::filesystem::path& path);

// Replaces path atomically and durably, with mode 0600. A crash leaves the old or the new content.
[[nodiscard]] Status write_file_atomically(const std::filesystem::path& path, std::string_view content);

// Deletes what crashes during write_file_atomically(path) have left behind. No such write may be in progress.
void remove_temporary_files(const std::filesystem::path& path);

}  // namespace driftless
