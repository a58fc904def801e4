// The limits that a container or a systemd unit puts on a process's processor time and memory.
#pragma once

#include <cstddef>
#include <filesystem>

namespace driftless {

// Returns the lowest cpu.max of the version 2 control group that membership_path names and of its ancestors
// below mount_directory, rounded up to whole cores. Without a limit, it returns the maximum of size_t.
size_t read_core_quota(const std::filesystem::path& membership_path,
                       const std::filesystem::path& mount_directory);

// The same for memory.max, in bytes.
size_t read_memory_quota(const std::filesystem::path& membership_path,
                         const std::filesystem::path& mount_directory);

// Returns the machine's memory, or this process's quota if that is lower.
size_t get_memory_limit_bytes();

}  // namespace driftless
