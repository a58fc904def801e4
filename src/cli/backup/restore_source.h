// A backup of either kind, as `driftless restore` needs it.
#pragma once

#include <boost/json/object.hpp>
#include <optional>

#include "cli/client/client_options.h"
#include "proto/access.pb.h"
#include "schema/schema.h"

namespace driftless {

struct RestoreSource {
  uint64_t id = 0;  // For RestoreState.backup_id.
  // If it is not zero, a restore with this ID has written only passages that this one writes too.
  uint64_t resumable_id = 0;
  std::string space;
  bool has_passages = false;  // Whether a finished restore cannot have left the cluster empty.
  std::string model_bytes;
  Schema schema;                       // Empty before format 4.
  std::optional<proto::KeyList> keys;  // Unset in format 1.
  // Fails if the cluster would refuse the filter. It may be null.
  std::function<Status(GatewayClient&)> check_filter;
  std::function<Status(GatewayClient&, uint64_t attempt_id)> restore_passages;
  // Reads all passages on this machine, and calls the function with their metadata, from several threads.
  std::function<Status(const std::function<void(std::string_view)>&)> visit_metadata;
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
  bool skips_invalid_keys = false;
  bool ignores_damaged_backups = false;
};

// The keys have the revocations of the repository's later backups too.
[[nodiscard]] Result<RestoreSource> open_repository_source(const RepositorySourceOptions& options);
// Reads every pack on this machine.
[[nodiscard]] Status verify_repository_backup(RepositorySourceOptions options);
[[nodiscard]] Status restore_missing(GatewayClient& client, const RepositorySourceOptions& options);

}  // namespace driftless
