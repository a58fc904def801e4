// The limit that a container or a systemd unit puts on a process's processor time.
#pragma once

#include <cstddef>
#include <filesystem>

namespace driftless {

// Returns the lowest cpu.max of the version 2 control group that membership_path names and of its ancestors
// below mount_directory, rounded up to whole cores. Without a limit, it returns the maximum of size_t.
size_t read_core_quota(const std::filesystem::path& membership_path,
                       const std::filesystem::path& mount_directory);

}  // namespace driftless
