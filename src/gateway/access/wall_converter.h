// Converts the legacy walls among the API keys, after a release upgrade or the restore of a legacy backup.
#pragma once

#include "gateway/gateway_context.h"

namespace driftless {

class KeyCache;

// Runs until the gateway's loops stop. Every gateway does so, and the first result for a key counts.
Task<> run_wall_conversions(const GatewayContext& context, KeyCache& keys);

}  // namespace driftless
