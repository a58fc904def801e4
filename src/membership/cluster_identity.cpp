#include "membership/cluster_identity.h"

#include "membership/state_file.h"

namespace driftless {
namespace {

constexpr std::string_view kFileName = "cluster-id";
constexpr std::string_view kHeader = "driftless cluster 1\n";

}  // namespace

Result<std::string> read_cluster_id(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / kFileName;
  const auto content = read_checksummed_file(path);
  DRIFTLESS_RETURN_IF_ERROR(content);
  if (!*content) {
    return std::string();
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
