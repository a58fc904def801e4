#include "gateway/api/json_routes.h"

#include "gateway/api/entity_tags.h"
#include "gateway/write/write_batch.h"

namespace driftless {
namespace {

Status check_request(const GatewayContext& context, const ApiRequest& request, Role role) {
  DRIFTLESS_RETURN_IF_ERROR(context.topology_source.get_topology());
  if (role == Role::kWrite) {
    DRIFTLESS_RETURN_IF_ERROR(refuse_write_condition(request));
    DRIFTLESS_RETURN_IF_ERROR(parse_write_origin(request));
  }
  return {};
}

Task<HttpResponse> run_handler(const GatewayContext& context, Role role, JsonRouteHandler serve,
                               std::string_view resource, ApiRequest request) {
  if (const Status status = check_request(context, request, role); !status) {
    co_return make_error_response(status.error());
  }
  Result<std::string> body = co_await serve(context, request);
  if (!body && body.error().code == ErrorCode::kNotFound) {
    co_return make_error_response(body.error(), resource);
  }
  co_return make_json_response(std::move(body));
}

}  // namespace

void add_json_route(Router& router, const GatewayContext& context, Route route, JsonRouteHandler serve,
                    std::string_view resource) {
  route.handler = std::bind_front(run_handler, std::cref(context), route.role, serve, resource);
  router.add_route(std::move(route));
}

}  // namespace driftless
