// The routes that read documents, or write under their lock.
#include "common/json.h"
#include "common/passages/document_id.h"
#include "common/passages/filter_cost.h"
#include "gateway/api/json_routes.h"
#include "gateway/api/passage_page_json.h"
#include "gateway/api/query_parameters.h"
#include "gateway/api/routes.h"
#include "gateway/api/selection_request.h"
#include "gateway/documents/document_read.h"
#include "gateway/documents/document_write.h"
#include "gateway/documents/metadata_update.h"

namespace driftless {
namespace {

Result<DocumentRange> parse_document_range(const ApiRequest& request) {
  Result<QueryParameters> parameters = parse_query_parameters(request.query_string, {"id", "start", "limit"});
  DRIFTLESS_RETURN_IF_ERROR(parameters);
  parameters->emplace("start", "0");
  parameters->emplace("limit", std::to_string(kMaxResultCount));
  const std::string& id = (*parameters)["id"];
  DRIFTLESS_RETURN_IF_ERROR(validate_id(id));
  const Result<uint64_t> start_index =
      parse_integer_parameter("start", parameters->at("start"), 0, UINT64_MAX);
  DRIFTLESS_RETURN_IF_ERROR(start_index);
  const Result<uint64_t> limit =
      parse_integer_parameter("limit", parameters->at("limit"), 1, kMaxResultCount);
  DRIFTLESS_RETURN_IF_ERROR(limit);
  if (request.caller.audit) {
    request.caller.audit->add_json("documents", format_json(boost::json::array{id}));
  }
  return DocumentRange{id, *start_index, static_cast<uint32_t>(*limit)};
}

Task<Result<std::string>> serve_document(const GatewayContext& context, const ApiRequest& request) {
  const Result<DocumentRange> range = parse_document_range(request);
  const Result<Filter> mandatory_filter = parse_filter_text(request.caller.mandatory_filter);
  if (!range || !mandatory_filter) {
    co_return tl::unexpected(range ? mandatory_filter.error() : range.error());
  }
  MemoryReservation& memory = *request.http.response_memory;
  const Result<DocumentPage> page =
      co_await read_document(context, request, *range, *mandatory_filter, memory);
  if (!page) {
    co_return tl::unexpected(page.error());
  }
  const std::string next_start =
      page->is_last ? "null" : std::to_string(parse_passage_id(page->passages.back().id()).value().index + 1);
  co_return co_await run_sized_work(context, memory.get_byte_count(), [&] {
    return format_passage_page(*page, request.caller,
                               fmt::format(R"("next_start":{},"digest":"{}")", next_start, page->digest));
  });
}

Result<MetadataChange> parse_metadata_change(const ApiRequest& request, const Selection& selection) {
  if (request.caller.audit) {
    for (const auto& [field, value] : selection.other_fields) {
      request.caller.audit->add_json(field, format_json(value));
    }
  }
  return parse_write_origin(request).and_then(
      [&](const WriteOrigin& origin) { return MetadataChange::parse(selection.other_fields, origin); });
}

Task<Result<std::string>> serve_update(const GatewayContext& context, const ApiRequest& request) {
  const size_t body_bytes = estimate_filter_bytes(request.http.body);
  const Result<Selection> selection = co_await run_request_parser(context, body_bytes, [&] {
    return parse_change(context, request, {"filter", "set", "remove", "dry_run", "confirm"});
  });
  const Result<MetadataChange> change = co_await run_request_parser(context, body_bytes, [&] {
    return selection.and_then(std::bind_front(parse_metadata_change, std::cref(request)));
  });
  if (!change) {
    co_return tl::unexpected(change.error());
  }
  if (const auto reply = co_await review_change(context, request, *selection, &*change, "updated_count");
      !reply || *reply) {
    co_return reply.map([](const std::optional<std::string>& dry_run_reply) { return *dry_run_reply; });
  }
  ChangeAudit updates(request, "updated_ids");
  const Result<uint64_t> updated_count =
      co_await update_targets(context, request, selection->change_id, *selection->targets, *change, updates);
  updates.finish_audit();
  co_return updated_count.map([](uint64_t count) { return fmt::format(R"({{"updated_count":{}}})", count); });
}

}  // namespace

void add_document_routes(Router& router, const GatewayContext& context) {
  add_json_route(router, context,
                 {.method = "GET", .path = "/v1/document", .role = Role::kRead, .has_query_parameters = true},
                 serve_document, "document");
  add_json_route(router, context, {"POST", "/v1/documents", Role::kWrite, {}, kMaxRequestBodyBytes},
                 write_documents);
  // It has its own path, because an earlier release would ignore a header or a parameter, and write.
  add_json_route(router, context, {"POST", "/v1/documents/check", Role::kWrite, {}, kMaxRequestBodyBytes},
                 check_documents);
  add_json_route(router, context, {"POST", "/v1/update", Role::kWrite}, serve_update);
}

}  // namespace driftless
