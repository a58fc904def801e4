// The declared fields in a backup.
#pragma once

#include <boost/json/array.hpp>

#include "cli/backup/manifest.h"
#include "cli/client/client_options.h"

namespace driftless {

// Returns the elements of `fields` in GET /v1/schema.
[[nodiscard]] Result<boost::json::array> fetch_declared_fields(GatewayClient& client);

// Call it after the passages are saved. It leaves out, and names, each declaration that differs from those in
// start_fields, because the saved passages may be older than it.
[[nodiscard]] Status save_schema(GatewayClient& client, const boost::json::array& start_fields,
                                 const std::filesystem::path& directory, BackupManifest& manifest);

[[nodiscard]] Status restore_schema(GatewayClient& client, const std::filesystem::path& directory,
                                    const BackupManifest& manifest);

}  // namespace driftless
