#include "common/concurrency/core_quota.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <limits>
#include <string>
#include <string_view>
#include <vector>

namespace driftless {
namespace {

// Returns the directories of the process's control group and of its ancestors.
std::vector<std::filesystem::path> list_group_directories(const std::filesystem::path& membership_path,
                                                          const std::filesystem::path& mount_directory) {
  constexpr std::string_view kUnifiedPrefix = "0::";
  std::vector<std::filesystem::path> directories;
  std::ifstream membership(membership_path);
  for (std::string line; std::getline(membership, line);) {
    if (!line.starts_with(kUnifiedPrefix)) {
      continue;
    }
    std::filesystem::path directory = mount_directory;
    for (const std::filesystem::path& name : std::filesystem::path(line.substr(kUnifiedPrefix.size()))) {
      directories.push_back(directory /= name.relative_path());
    }
  }
  return directories;
}

}  // namespace

size_t read_core_quota(const std::filesystem::path& membership_path,
                       const std::filesystem::path& mount_directory) {
  size_t core_count = std::numeric_limits<size_t>::max();
  for (const std::filesystem::path& directory : list_group_directories(membership_path, mount_directory)) {
    size_t quota_us = 0;
    size_t period_us = 0;
    // A group without a limit has "max" as its quota.
    if (std::ifstream(directory / "cpu.max") >> quota_us >> period_us && period_us > 0) {
      core_count = std::min(core_count, (quota_us + period_us - 1) / period_us);
    }
  }
  return core_count;
}

size_t read_memory_quota(const std::filesystem::path& membership_path,
                         const std::filesystem::path& mount_directory) {
  size_t size_bytes = std::numeric_limits<size_t>::max();
  for (const std::filesystem::path& directory : list_group_directories(membership_path, mount_directory)) {
    if (size_t quota_bytes = 0; std::ifstream(directory / "memory.max") >> quota_bytes) {
      size_bytes = std::min(size_bytes, quota_bytes);
    }
  }
  return size_bytes;
}

size_t get_memory_limit_bytes() {
  return std::min<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE),
                          read_memory_quota("/proc/self/cgroup", "/sys/fs/cgroup"));
}

size_t read_unused_memory_quota(const std::filesystem::path& membership_path,
                                const std::filesystem::path& mount_directory) {
  size_t size_bytes = std::numeric_limits<size_t>::max();
  for (const std::filesystem::path& directory : list_group_directories(membership_path, mount_directory)) {
    if (size_t quota_bytes = 0; std::ifstream(directory / "memory.max") >> quota_bytes) {
      const size_t used_bytes = read_kernel_counter(directory / "memory.stat", "anon ") +
                                read_kernel_counter(directory / "memory.stat", "shmem ");
      size_bytes = std::min(size_bytes, quota_bytes - std::min(quota_bytes, used_bytes));
    }
  }
  return size_bytes;
}

size_t read_available_memory_bytes() {
  return std::min(read_kernel_counter("/proc/meminfo", "MemAvailable:") << 10,
                  read_unused_memory_quota("/proc/self/cgroup", "/sys/fs/cgroup"));
}

size_t read_kernel_counter(const std::filesystem::path& path, std::string_view line_prefix) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(line_prefix)) {
      return std::strtoull(&line[line_prefix.size()], nullptr, 10);
    }
  }
  return 0;
}

}  // namespace driftless
