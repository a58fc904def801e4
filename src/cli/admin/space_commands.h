// `driftless space upgrade`, for other commands.
#pragma once

#include <string>

#include "cli/client/client_options.h"

namespace driftless {

// Starts an upgrade to the bundle, and prints its progress. Does nothing if that model is already active.
[[nodiscard]] Status upgrade_space(GatewayClient& client, std::string bundle_bytes, bool should_wait);

}  // namespace driftless
