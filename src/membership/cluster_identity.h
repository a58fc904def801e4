// The file that binds a data directory to one cluster, and holds the highest cluster version of its data.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "common/cluster_version.h"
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
                                      std::string_view cluster_id,
                                      ClusterVersion version = ClusterVersion::kInitial);

// Returns the cluster version of the directory, or nullopt if it has joined no cluster. Fails if this release
// does not support that version. It changes no file.
[[nodiscard]] Result<std::optional<ClusterVersion>> read_stored_cluster_version(
    const std::filesystem::path& data_directory);

}  // namespace driftless
