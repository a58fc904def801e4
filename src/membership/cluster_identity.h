// The file that binds a data directory to one cluster.
#pragma once

#include <filesystem>
#include <string>

#include "common/result.h"

namespace driftless {

// Returns an empty string if the directory has not joined a cluster, or if the file is damaged. A node's
// database names its cluster too, so a damaged file does not let its data into another one.
[[nodiscard]] Result<std::string> read_cluster_id(const std::filesystem::path& data_directory);

[[nodiscard]] Status write_cluster_id(const std::filesystem::path& data_directory,
                                      std::string_view cluster_id);

}  // namespace driftless
