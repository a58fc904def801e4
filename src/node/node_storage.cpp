#include "node/node_storage.h"

#include <spdlog/spdlog.h>

namespace driftless {
namespace {

Status quarantine_directory(const std::filesystem::path& directory) {
  const std::filesystem::path quarantine = directory.string() + ".corrupt";
  spdlog::error("moving the corrupt database to {}; its replicas are rebuilt from other nodes",
                quarantine.string());
  std::error_code error;
  std::filesystem::remove_all(quarantine, error);
  if (!error) {
    std::filesystem::rename(directory, quarantine, error);
  }
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot move {}: {}", directory.string(), error.message());
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<Database>> open_node_database(const NodeOptions& options,
                                                     const proto::ClusterSettings& settings,
                                                     bool is_known_corrupt,
                                                     Database::FailureHandler on_failure) {
  const std::filesystem::path directory = options.data_directory / "database";
  // The only copy of a shard is never discarded.
  if (is_known_corrupt && settings.replica_count() >= 2) {
    DRIFTLESS_RETURN_IF_ERROR(quarantine_directory(directory));
  }
  Result<std::unique_ptr<Database>> database = Database::open(directory, std::move(on_failure));
  DRIFTLESS_RETURN_IF_ERROR(database);
  DRIFTLESS_RETURN_IF_ERROR((*database)->claim_identity(settings.cluster_id(), options.name));
  return database;
}

}  // namespace driftless
