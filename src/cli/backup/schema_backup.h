// The declared fields in a backup.
#pragma once

#include <set>

#include "cli/backup/restore_source.h"
#include "cli/client/client_options.h"

namespace driftless {

// Returns the reply of GET /v1/schema.
[[nodiscard]] Result<std::string> fetch_schema_text(GatewayClient& client);

// Declares the fields of schema, and removes its declarations of excluded_fields from the cluster.
[[nodiscard]] Status restore_schema(GatewayClient& client, const Schema& schema,
                                    const std::set<std::string>& excluded_fields = {});

// Replaces the cluster's declarations that differ from the backup's. If it declares other fields too, reads
// the whole backup, and fails if a passage does not fit one of them.
[[nodiscard]] Status prepare_target_schema(GatewayClient& client, const RestoreSource& source);

// Reads the whole backup, and prints and returns the declared fields that one of its passages does not fit.
// Such a declaration was removed and made again during the backup.
[[nodiscard]] Result<std::set<std::string>> find_unfit_fields(const RestoreSource& source);

}  // namespace driftless
