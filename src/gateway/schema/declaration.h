// Performs the I/O of a DeclarationDriver. The tasks run on the cluster loop.
#pragma once

#include "gateway/gateway_context.h"
#include "schema/declaration_driver.h"

namespace driftless {

// Returns once every shard has the declaration, or none. Once it is pending, it continues if the client
// disconnects. The checks run on the cluster loop. The context must have a topology.
Task<Status> declare_field(const GatewayContext& context, FieldDeclaration declaration,
                           DeclarationChecks checks, DeclarationRequest request = {});

// After a success, no declaration commits on a DeclarationChecks::check_access() that preceded the call.
// Thread-safe. on_done runs on the cluster loop. The context must have a topology.
void fence_declarations(const GatewayContext& context, Callback<void(Status)> on_done);

// Keeps the cached schema recent, and ends the declarations of gateways that have stopped. It never returns.
Task<> watch_schema(const GatewayContext& context);

}  // namespace driftless
