// The groups of routes that a gateway serves, one source file each. The arguments must outlive the server.
#pragma once

#include "gateway/api/router.h"
#include "gateway/gateway_context.h"

namespace driftless {

class AccessControl;
class ControlClient;
class IdentityProvider;
class KeyCache;
class SearchService;

void add_search_routes(Router& router, const GatewayContext& context, SearchService& search_service);
void add_passage_routes(Router& router, const GatewayContext& context);
void add_erasure_routes(Router& router, const GatewayContext& context);
void add_export_routes(Router& router, const GatewayContext& context);
void add_restore_routes(Router& router, const GatewayContext& context);
void add_backup_routes(Router& router, const GatewayContext& context, KeyCache& keys);
void add_bulk_routes(Router& router, const GatewayContext& context);
void add_selection_routes(Router& router, const GatewayContext& context);
void add_schema_routes(Router& router, const GatewayContext& context, KeyCache& keys);
void add_document_routes(Router& router, const GatewayContext& context);
void add_file_routes(Router& router, const GatewayContext& context);
// Cluster state, metrics and health probes.
void add_status_routes(Router& router, const GatewayContext& context, ControlClient& control_client,
                       const AccessControl& access_control);
void add_admin_routes(Router& router, ControlClient& control_client);
void add_key_routes(Router& router, const GatewayContext& context, KeyCache& keys);
void add_wall_routes(Router& router, const GatewayContext& context, KeyCache& keys);
void add_fault_routes(Router& router, const GatewayContext& context);
// The dashboard and /openapi.json. They hold no data, and so need no API key.
// The dashboard, and what it needs to sign in. provider may be null.
void add_asset_routes(Router& router, const IdentityProvider* provider);

// Lets any gateway inject a fault into this one.
void register_fault_method(RpcServer& server, const GatewayContext& context);

}  // namespace driftless
