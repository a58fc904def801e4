// A backup of either kind, as `driftless restore` needs it.
#pragma once

#include <boost/json/object.hpp>
#include <optional>

#include "cli/client/client_options.h"
#include "proto/access.pb.h"

namespace driftless {

struct RestoreSource {
  uint64_t id = 0;  // For RestoreState.backup_id.
  std::string space;
  bool has_passages = false;  // Whether a finished restore cannot have left the cluster empty.
  std::string model_bytes;
  std::string schema_text;             // Empty before format 4.
  std::optional<proto::KeyList> keys;  // Unset in format 1.
  std::function<Status(GatewayClient&, uint64_t attempt_id)> restore_passages;
};

struct ExportSourceOptions {
  std::filesystem::path directory;
  bool skips_invalid_lines = false;
  std::string release;  // That wrote a backup without value rules. Empty if it is unknown.
};

// Checks all files of a directory that `backup DIRECTORY` has written.
[[nodiscard]] Result<RestoreSource> open_export_source(const ExportSourceOptions& options);

struct RepositorySourceOptions {
  std::string repository;
  std::string backup_id;  // Empty for the latest.
  boost::json::object filter;
  bool may_remove_walls = false;
};

// The keys have the revocations of the repository's later backups too.
[[nodiscard]] Result<RestoreSource> open_repository_source(const RepositorySourceOptions& options);
// Reads every pack on this machine.
[[nodiscard]] Status verify_repository_backup(const RepositorySourceOptions& options);
[[nodiscard]] Status restore_missing(GatewayClient& client, const RepositorySourceOptions& options);

}  // namespace driftless
