#include "gateway/api/date_order_schema.h"

#include "gateway/schema/wall_schema.h"
#include "schema/date_order.h"

namespace driftless {
namespace {

Task<HttpResponse> run_with_current_schema(const GatewayContext& context, const ApiHandler& handler,
                                           ApiRequest request) {
  Result<SchemaPointer> schema = co_await read_wall_schema(context);
  if (!schema) {
    co_return make_error_response(
        {ErrorCode::kUnavailable,
         fmt::format("{} has an order without a field name, which needs the schema: {}", kDateOrderHeader,
                     schema.error().message)});
  }
  request.date_order_schema = std::move(*schema);
  co_return co_await run_api_handler(handler, std::move(request));
}

}  // namespace

ApiHandler add_date_order_schema(const GatewayContext& context, ApiHandler handler) {
  return ApiCoroutine([&context, handler = std::move(handler)](ApiRequest request) {
    // The handler refuses an invalid header.
    const Result<DateOrderRules> rules =
        parse_date_order(join_header_values(request.http.headers, kDateOrderHeader));
    return rules && rules->default_conversion.order
               ? run_with_current_schema(context, handler, std::move(request))
               : run_api_handler(handler, std::move(request));
  });
}

}  // namespace driftless
