// The limits that a container or a systemd unit puts on a process's processor time and memory.
#pragma once

#include <cstddef>
#include <filesystem>
#include <string_view>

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

// Returns the least that those groups have left of their memory.max. The page cache counts as unused.
size_t read_unused_memory_quota(const std::filesystem::path& membership_path,
                                const std::filesystem::path& mount_directory);

// Returns the memory that this process can still allocate, given what all processes use now.
size_t read_available_memory_bytes();

// Returns the number after line_prefix in a file such as /proc/meminfo, or zero if no line has that prefix.
size_t read_kernel_counter(const std::filesystem::path& path, std::string_view line_prefix);

}  // namespace driftless
