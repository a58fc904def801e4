// Routes whose handler is a coroutine that needs the topology and returns a JSON body.
#pragma once

#include "gateway/api/router.h"
#include "gateway/gateway_context.h"

namespace driftless {

using JsonRouteHandler = Task<Result<std::string>> (*)(const GatewayContext&, const ApiRequest&);

// Sets route.handler. With Role::kWrite, it refuses a stale request and one with a write condition. resource
// names what a kNotFound error refers to.
void add_json_route(Router& router, const GatewayContext& context, Route route, JsonRouteHandler serve,
                    std::string_view resource = {});

}  // namespace driftless
