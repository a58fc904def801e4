#include "metadata/cluster_identity.h"

#include <spdlog/spdlog.h>

#include "common/file.h"
#include "common/hash.h"

namespace driftless {
namespace {

constexpr std::string_view kFileName = "cluster-id";
constexpr std::string_view kHeader = "driftless cluster 1\n";
constexpr size_t kChecksumLineBytes = 17;

std::string append_checksum(std::string_view lines) {
  return fmt::format("{}{:016x}\n", lines, hash_bytes(lines));
}

}  // namespace

Result<std::string> read_cluster_id(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / kFileName;
  if (!std::filesystem::exists(path)) {
    return std::string();
  }
  const auto content = read_file(path);
  DRIFTLESS_RETURN_IF_ERROR(content);
  const std::string lines =
      content->substr(0, content->size() - std::min(content->size(), kChecksumLineBytes));
  if (append_checksum(lines) != *content) {
    spdlog::error("{} does not match its checksum, and will be written again", path.string());
    return std::string();
  }
  if (!lines.starts_with(kHeader)) {
    return make_error(ErrorCode::kCorruption, "{} does not start with the line \"{}\"", path.string(),
                      kHeader.substr(0, kHeader.size() - 1));
  }
  return lines.substr(kHeader.size(), lines.size() - kHeader.size() - 1);
}

Status write_cluster_id(const std::filesystem::path& data_directory, std::string_view cluster_id) {
  return write_file_atomically(data_directory / kFileName,
                               append_checksum(fmt::format("{}{}\n", kHeader, cluster_id)));
}

}  // namespace driftless
