// The routes by which `load` finds the documents of its earlier runs.
#pragma once

namespace driftless {

class Router;
struct GatewayContext;

void add_file_routes(Router& router, const GatewayContext& context);

}  // namespace driftless
