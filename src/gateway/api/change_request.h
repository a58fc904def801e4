// POST /v1/update and POST /v1/delete: their bodies, and the checks before a change.
#pragma once

#include "gateway/api/router.h"
#include "gateway/gateway_context.h"

namespace driftless {

Task<Result<std::string>> serve_update(const GatewayContext& context, const ApiRequest& request);
Task<Result<std::string>> serve_delete(const GatewayContext& context, const ApiRequest& request);

}  // namespace driftless
