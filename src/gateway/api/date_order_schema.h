// Lets a write exempt the declared keywords from its date order. Other writes need no schema in the gateway.
#pragma once

#include "gateway/api/router.h"

namespace driftless {

// Returns a handler that sets ApiRequest::date_order_schema, and then runs handler.
ApiHandler add_date_order_schema(const GatewayContext& context, ApiHandler handler);

}  // namespace driftless
