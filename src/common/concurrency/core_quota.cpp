#include "common/concurrency/core_quota.h"

#include <algorithm>
#include <fstream>
#include <limits>
#include <string>
#include <string_view>

namespace driftless {

size_t read_core_quota(const std::filesystem::path& membership_path,
                       const std::filesystem::path& mount_directory) {
  constexpr std::string_view kUnifiedPrefix = "0::";
  size_t core_count = std::numeric_limits<size_t>::max();
  std::ifstream membership(membership_path);
  for (std::string line; std::getline(membership, line);) {
    if (!line.starts_with(kUnifiedPrefix)) {
      continue;
    }
    std::filesystem::path directory = mount_directory;
    for (const std::filesystem::path& name : std::filesystem::path(line.substr(kUnifiedPrefix.size()))) {
      directory /= name.relative_path();
      size_t quota_us = 0;
      size_t period_us = 0;
      // A group without a limit has "max" as its quota.
      if (std::ifstream(directory / "cpu.max") >> quota_us >> period_us && period_us > 0) {
        core_count = std::min(core_count, (quota_us + period_us - 1) / period_us);
      }
    }
  }
  return core_count;
}

}  // namespace driftless
