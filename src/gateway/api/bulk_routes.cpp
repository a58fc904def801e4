#include <algorithm>

#include "common/backup_headers.h"
#include "gateway/api/entity_tags.h"
#include "gateway/api/query_parameters.h"
#include "gateway/api/routes.h"
#include "gateway/backup/attachment_walls.h"
#include "gateway/backup/export_lines.h"
#include "gateway/selection/change_audit.h"
#include "gateway/write/bulk_plan.h"
#include "gateway/write/bulk_write.h"
#include "gateway/write/line_error_audit.h"
#include "gateway/write/request_records.h"

namespace driftless {
namespace {

Status audit_lines(const ApiRequest& request, std::span<const AuditedLine> lines, const BulkResult& result) {
  ChangeAudit ids(request, "ids");
  ChangeAudit deleted_ids(request, "deleted_ids");
  ChangeAudit unacknowledged_ids(request, "unacknowledged_ids");
  for (const AuditedLine& line : lines) {
    const bool has_failed =
        std::ranges::binary_search(result.errors, line.line_number, {}, &LineError::line_number);
    DRIFTLESS_RETURN_IF_ERROR(ids.record_id(line.id));
    DRIFTLESS_RETURN_IF_ERROR(line.is_delete ? deleted_ids.record_id(line.id) : Status());
    DRIFTLESS_RETURN_IF_ERROR(has_failed ? unacknowledged_ids.record_id(line.id) : Status());
  }
  for (const ChangeAudit* audit : {&ids, &deleted_ids, &unacknowledged_ids}) {
    audit->finish_audit();
  }
  return audit_line_errors(request, result.errors);
}

Result<std::string> format_reply(const ApiRequest& request, std::span<const AuditedLine> lines,
                                 const BulkResult& result) {
  DRIFTLESS_RETURN_IF_ERROR(audit_lines(request, lines, result));
  DRIFTLESS_RETURN_IF_ERROR(request.requires_acknowledged_line ? check_any_acknowledged(result) : Status());
  return fmt::format("{{{}}}", format_bulk_fields(result));
}

Result<BulkPlan> add_restore_attempt(const ApiRequest& request, BulkPlan plan) {
  const std::string_view text = find_header(request.http.headers, kRestoreAttemptHeader);
  if (text.empty()) {
    return plan;
  }
  const Result<uint64_t> attempt_id =
      parse_integer_parameter(kRestoreAttemptHeader, text, 1, std::numeric_limits<uint64_t>::max());
  DRIFTLESS_RETURN_IF_ERROR(attempt_id);
  const bool are_documents_incomplete =
      !find_header(request.http.headers, kIncompleteDocumentsHeader).empty();
  for (std::vector<BulkBatch>& batches : plan.batches) {
    for (BulkBatch& planned : batches) {
      planned.batch.set_restore_attempt_id(*attempt_id);
      for (proto::Mutation& mutation : *planned.batch.mutable_mutations()) {
        mutation.set_is_document_incomplete(are_documents_incomplete);
      }
    }
  }
  return plan;
}

Result<BulkPlan> plan_request(const GatewayContext& context, const ApiRequest& request) {
  const Result<TopologyPointer> topology = context.topology_source.get_topology();
  DRIFTLESS_RETURN_IF_ERROR(topology);
  DRIFTLESS_RETURN_IF_ERROR(refuse_write_condition(request));
  return parse_write_origin(request)
      .and_then([&](const WriteOrigin& origin) {
        return plan_bulk(request.http.body, (*topology)->shard_map, origin,
                         /*is_restore=*/!find_header(request.http.headers, kRestoreAttemptHeader).empty());
      })
      .and_then(std::bind_front(add_restore_attempt, std::cref(request)));
}

Task<HttpResponse> handle_bulk(const GatewayContext& context, ApiRequest request) {
  std::vector<uint64_t> export_lines;
  Result<BulkPlan> plan = co_await run_work(&context.workers, [&] {
    return plan_request(context, request).map([&](BulkPlan planned) {
      export_lines =
          restrict_export_puts(planned, !find_header(request.http.headers, kExportLinesHeader).empty());
      return planned;
    });
  });
  if (!plan) {
    co_return make_error_response(plan.error());
  }
  if (const Status status = co_await refuse_legacy_retry(context, request, LegacyRoute::kBulk); !status) {
    co_return make_error_response(status.error());
  }
  std::string().swap(request.http.body);
  const Result<std::vector<uint64_t>> restricted_lines =
      co_await restrict_attachment_puts(context, *plan, request.caller.wall_guard.get());
  if (!restricted_lines) {
    co_return make_error_response(restricted_lines.error());
  }
  const std::vector<AuditedLine> lines = std::move(plan->audited_lines);
  co_return co_await await_callback<HttpResponse>([&](HttpResponder respond) {
    // Runs on a worker.
    auto send_result = [&, respond = std::move(respond)](BulkResult result) mutable {
      describe_attachment_refusals(*restricted_lines, result);
      describe_export_refusals(export_lines, result);
      respond(make_json_response(format_reply(request, lines, result)));
    };
    write_bulk(context, std::move(*plan), make_client_connection(request), std::move(send_result));
  });
}

}  // namespace

void add_bulk_routes(Router& router, const GatewayContext& context) {
  router.add_route({.method = "POST",
                    .path = "/v1/bulk",
                    .role = Role::kWrite,
                    .handler = std::bind_front(handle_bulk, std::cref(context)),
                    .max_body_bytes = kMaxRequestBodyBytes,
                    .accepts_json_array = true,
                    .is_cancellable = true});
}

}  // namespace driftless
