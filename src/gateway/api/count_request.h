// POST /v1/count.
#pragma once

#include "gateway/api/router.h"
#include "gateway/gateway_context.h"

namespace driftless {

// Returns the reply's JSON. The context must have a topology.
Task<Result<std::string>> serve_count(const GatewayContext& context, const ApiRequest& request);

}  // namespace driftless
