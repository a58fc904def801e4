#include "membership/cluster_identity.h"

#include "membership/state_file.h"

namespace driftless {
namespace {

constexpr std::string_view kFileName = "cluster-id";
constexpr std::string_view kHeader = "driftless cluster 1\n";

Result<std::string> restore_cluster_id(const std::filesystem::path& data_directory) {
  for (const char* file_name : {"view", "keys"}) {
    const auto cluster_id = read_state_file_cluster_id(data_directory / file_name);
    DRIFTLESS_RETURN_IF_ERROR(cluster_id);
    if (!cluster_id->empty()) {
      return write_cluster_id(data_directory, *cluster_id).map([&] { return *cluster_id; });
    }
  }
  return std::string();
}

}  // namespace

Result<std::string> read_cluster_id(const std::filesystem::path& data_directory,
                                    UnknownClusterPolicy policy) {
  const std::filesystem::path path = data_directory / kFileName;
  const auto content = read_checksummed_file(path);
  DRIFTLESS_RETURN_IF_ERROR(content);
  if (!*content || (*content)->empty()) {
    auto cluster_id = restore_cluster_id(data_directory);
    if (!*content && cluster_id && cluster_id->empty() && policy == UnknownClusterPolicy::kRefuse) {
      return make_error(
          ErrorCode::kCorruption,
          "{} is damaged, and etcd holds no cluster: restore etcd, or delete the file to create a "
          "new cluster",
          path.string());
    }
    return cluster_id;
  }
  const std::string& lines = **content;
  if (!lines.starts_with(kHeader)) {
    return make_error(ErrorCode::kCorruption, "{} does not start with the line \"{}\"", path.string(),
                      kHeader.substr(0, kHeader.size() - 1));
  }
  return lines.substr(kHeader.size(), lines.size() - kHeader.size() - 1);
}

Status write_cluster_id(const std::filesystem::path& data_directory, std::string_view cluster_id) {
  return write_checksummed_file(data_directory / kFileName, fmt::format("{}{}\n", kHeader, cluster_id));
}

}  // namespace driftless
