// The declared fields in a backup.
#pragma once

#include "cli/client/client_options.h"

namespace driftless {

// Returns the reply of GET /v1/schema.
[[nodiscard]] Result<std::string> fetch_schema_text(GatewayClient& client);

// Declares the fields of such a reply.
[[nodiscard]] Status restore_schema(GatewayClient& client, std::string_view schema_text);

}  // namespace driftless
