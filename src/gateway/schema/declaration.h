// Performs the I/O of a DeclarationDriver. The tasks run on the cluster loop.
#pragma once

#include "gateway/gateway_context.h"
#include "schema/schema.h"

namespace driftless {

// Returns once every shard has the declaration, or none. It continues if the client disconnects. The context
// must have a topology.
Task<Status> declare_field(const GatewayContext& context, FieldDeclaration declaration);

// Keeps the cached schema recent, and ends the declarations of gateways that have stopped. It never returns.
Task<> watch_schema(const GatewayContext& context);

}  // namespace driftless
