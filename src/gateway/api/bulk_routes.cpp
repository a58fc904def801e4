#include <algorithm>

#include "common/json.h"
#include "gateway/api/entity_tags.h"
#include "gateway/api/routes.h"
#include "gateway/write/bulk_plan.h"
#include "gateway/write/bulk_write.h"

namespace driftless {
namespace {

void add_audit_fields(std::span<const AuditedLine> lines, const BulkResult& result, AuditRecord& audit) {
  const auto add_ids = [&](std::string_view name, const auto& includes_line) {
    std::string ids = "[";
    for (const AuditedLine& line : lines) {
      if (includes_line(line)) {
        ids += ids.size() > 1 ? "," : "";
        append_json_string(ids, line.id);
      }
    }
    audit.add_json(name, ids += ']');
  };
  add_ids("ids", [](const AuditedLine&) { return true; });
  add_ids("deleted_ids", [](const AuditedLine& line) { return line.is_delete; });
  add_ids("unacknowledged_ids", [&](const AuditedLine& line) {
    return std::ranges::binary_search(result.errors, line.line_number, {}, &LineError::line_number);
  });
}

Result<BulkPlan> plan_request(const GatewayContext& context, const ApiRequest& request) {
  const Result<TopologyPointer> topology = context.topology_source.get_topology();
  DRIFTLESS_RETURN_IF_ERROR(topology);
  DRIFTLESS_RETURN_IF_ERROR(refuse_write_condition(request));
  return parse_write_origin(request).and_then([&](const WriteOrigin& origin) {
    return plan_bulk(request.http.body, (*topology)->shards.size(), origin);
  });
}

Task<HttpResponse> handle_bulk(const GatewayContext& context, ApiRequest request) {
  Result<BulkPlan> plan = co_await run_work(&context.workers, [&] { return plan_request(context, request); });
  if (!plan) {
    co_return make_error_response(plan.error());
  }
  std::string().swap(request.http.body);
  std::vector<AuditedLine> lines = std::move(plan->audited_lines);
  co_return co_await await_callback<HttpResponse>([&](HttpResponder respond) {
    // Runs on a worker.
    auto send_result = [audit = request.caller.audit, lines = std::move(lines),
                        respond = std::move(respond)](const BulkResult& result) mutable {
      if (audit) {
        add_audit_fields(lines, result, *audit);
      }
      respond({.body = fmt::format("{{{}}}", format_bulk_fields(result))});
    };
    write_bulk(context, std::move(*plan), request.http.connection, std::move(send_result));
  });
}

}  // namespace

void add_bulk_routes(Router& router, const GatewayContext& context) {
  router.add_route({"POST", "/v1/bulk", Role::kWrite, std::bind_front(handle_bulk, std::cref(context)),
                    kMaxRequestBodyBytes});
}

}  // namespace driftless
