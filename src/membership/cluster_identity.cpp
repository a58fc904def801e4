#include "membership/cluster_identity.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "common/types.h"
#include "membership/state_file.h"
#include "proto/control.pb.h"

namespace driftless {
namespace {

constexpr std::string_view kFileName = "cluster-id";
// The cluster version follows it.
constexpr const char* kHeaderPrefix = "driftless cluster ";

struct ClusterIdentity {
  std::string cluster_id;  // Empty if no intact file has one.
  ClusterVersion version = ClusterVersion::kInitial;
  bool is_file_intact = false;
  bool is_file_damaged = false;
};

// The version in "view" may be lower than the lost one. The first reply of a controller then raises it.
Result<ClusterIdentity> recover_identity(const std::filesystem::path& data_directory, bool is_file_damaged) {
  ClusterIdentity identity{.is_file_damaged = is_file_damaged};
  for (const std::string_view file_name : {"view", "keys"}) {
    const auto content = read_checksummed_file(data_directory / file_name);
    DRIFTLESS_RETURN_IF_ERROR(content);
    // The format version, the cluster ID and the content.
    const std::vector<std::string> parts = absl::StrSplit(content->value_or(""), absl::MaxSplits('\n', 2));
    if (parts.size() == 3 && !parts[1].empty()) {
      identity.cluster_id = parts[1];
      if (proto::ViewUpdate view; file_name == "view" && view.ParseFromString(parts[2])) {
        identity.version = std::max(identity.version, ClusterVersion{view.settings().cluster_version()});
      }
      break;
    }
  }
  return identity;
}

Result<ClusterIdentity> read_identity(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / kFileName;
  const auto content = read_checksummed_file(path);
  DRIFTLESS_RETURN_IF_ERROR(content);
  if (!*content || (*content)->empty()) {
    return recover_identity(data_directory, !*content);
  }
  const std::vector<std::string> lines = absl::StrSplit(**content, '\n');
  absl::string_view header = lines[0];
  uint32_t version = 0;
  if (lines.size() < 2 || !absl::ConsumePrefix(&header, kHeaderPrefix) ||
      !absl::SimpleAtoi(header, &version)) {
    return make_error(ErrorCode::kCorruption, "{} does not start with the line \"{}VERSION\"", path.string(),
                      kHeaderPrefix);
  }
  return ClusterIdentity{.cluster_id = lines[1], .version = ClusterVersion{version}, .is_file_intact = true};
}

Result<ClusterIdentity> read_supported_identity(const std::filesystem::path& data_directory) {
  auto identity = read_identity(data_directory);
  if (identity && !identity->cluster_id.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(check_cluster_version(identity->version, data_directory.string()));
  }
  return identity;
}

}  // namespace

Result<std::string> read_cluster_id(const std::filesystem::path& data_directory,
                                    UnknownClusterPolicy policy) {
  const auto identity = read_supported_identity(data_directory);
  DRIFTLESS_RETURN_IF_ERROR(identity);
  if (!identity->is_file_intact && !identity->cluster_id.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(write_cluster_id(data_directory, identity->cluster_id, identity->version));
  }
  if (identity->is_file_damaged && identity->cluster_id.empty() && policy == UnknownClusterPolicy::kRefuse) {
    return make_error(
        ErrorCode::kCorruption,
        "{} is damaged, and etcd holds no cluster: restore etcd, or delete the file to create a "
        "new cluster",
        (data_directory / kFileName).string());
  }
  return identity->cluster_id;
}

Status write_cluster_id(const std::filesystem::path& data_directory, std::string_view cluster_id,
                        ClusterVersion version) {
  return write_checksummed_file(data_directory / kFileName,
                                fmt::format("{}{}\n{}\n", kHeaderPrefix, to_underlying(version), cluster_id));
}

Result<std::optional<ClusterVersion>> read_stored_cluster_version(
    const std::filesystem::path& data_directory) {
  return read_supported_identity(data_directory).map([](const ClusterIdentity& identity) {
    return identity.cluster_id.empty() ? std::nullopt : std::optional(identity.version);
  });
}

}  // namespace driftless
