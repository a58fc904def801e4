// The file that binds a data directory to one cluster.
#pragma once

#include <filesystem>
#include <string>

#include "common/result.h"

namespace driftless {

// What read_cluster_id does if the directory has joined a cluster, and no intact file says which. A node's
// database names its cluster too, so kRejoin does not let its data into another one.
enum class UnknownClusterPolicy : uint8_t { kRejoin, kRefuse };

// Returns an empty string if the directory may join any cluster. A missing or damaged file is written again
// from the header of "view" or "keys".
[[nodiscard]] Result<std::string> read_cluster_id(
    const std::filesystem::path& data_directory, UnknownClusterPolicy policy = UnknownClusterPolicy::kRejoin);

[[nodiscard]] Status write_cluster_id(const std::filesystem::path& data_directory,
                                      std::string_view cluster_id);

}  // namespace driftless
