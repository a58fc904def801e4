// The routes that select passages by a filter: count, list, delete, and the replacement of documents.
#include <fmt/format.h>

#include "common/json.h"
#include "gateway/api/entity_tags.h"
#include "gateway/api/routes.h"
#include "gateway/api/search_json.h"
#include "gateway/api/selection_request.h"
#include "gateway/documents/document_write.h"
#include "gateway/selection/filtered_delete.h"
#include "gateway/selection/passage_listing.h"
#include "gateway/write/write_batch.h"

namespace driftless {
namespace {

namespace json = boost::json;

Task<Result<std::string>> serve_count(const GatewayContext& context, const ApiRequest& request) {
  const Result<Selection> selection = co_await run_request_parser(context, request.http.body.size(), [&] {
    return parse_selection(request, {"filter", "contains", "excludes"});
  });
  if (!selection) {
    co_return tl::unexpected(selection.error());
  }
  const Result<uint64_t> result = co_await count_passages(context, selection->filter);
  co_return result.map([](uint64_t match_count) { return fmt::format(R"({{"count":{}}})", match_count); });
}

std::string format_page(const PassagePage& page, const Caller& caller) {
  std::string output = R"({"passages":[)";
  json::array ids;
  for (const proto::StoredPassage& passage : page.passages) {
    output += ids.empty() ? R"({"id":)" : R"(,{"id":)";
    ids.emplace_back(passage.id());
    append_json_string(output, passage.id());
    output += ',';
    append_passage_content(output, passage.text(), passage.metadata());
    append_version(output, passage.version(), caller.may_see_versions());
    output += '}';
  }
  if (caller.audit) {
    caller.audit->add_json("ids", format_json(std::move(ids)));
  }
  output += R"(],"next_cursor":)";
  output += page.is_last ? "null}" : fmt::format(R"("{}"}})", format_list_cursor(page.passages.back().id()));
  return output;
}

Task<Result<std::string>> serve_list(const GatewayContext& context, const ApiRequest& request) {
  const Result<Selection> selection = co_await run_request_parser(context, request.http.body.size(), [&] {
    return parse_selection(request, {"filter", "contains", "excludes", "limit", "cursor"});
  });
  if (!selection) {
    co_return tl::unexpected(selection.error());
  }
  MemoryReservation& memory = *request.http.response_memory;
  const auto page =
      co_await list_passages(context, selection->filter, selection->after_id, selection->limit, memory);
  if (!page) {
    co_return tl::unexpected(page.error());
  }
  co_return co_await run_sized_work(context, memory.get_byte_count(),
                                    [&] { return format_page(*page, request.caller); });
}

Task<Result<std::string>> serve_delete(const GatewayContext& context, const ApiRequest& request) {
  const Result<Selection> selection = co_await run_request_parser(context, request.http.body.size(), [&] {
    return parse_change(context, request, {"filter", "dry_run", "confirm"});
  });
  if (!selection) {
    co_return tl::unexpected(selection.error());
  }
  if (const auto reply = co_await review_change(context, request, *selection, "deleted_count");
      !reply || *reply) {
    co_return reply.map([](const std::optional<std::string>& dry_run_reply) { return *dry_run_reply; });
  }
  ChangeAudit deletions(request, "deleted_ids");
  const Status status = co_await delete_targets(context, request, *selection->targets, deletions);
  deletions.finish_audit();
  if (!status) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the delete stopped after {} or more passages, so repeat it: {}",
                         deletions.get_passage_count(), status.error().message);
  }
  co_return fmt::format(R"({{"deleted_count":{}}})", deletions.get_passage_count());
}

using JsonRouteHandler = Task<Result<std::string>> (*)(const GatewayContext&, const ApiRequest&);

Status check_request(const GatewayContext& context, const ApiRequest& request, Role role) {
  DRIFTLESS_RETURN_IF_ERROR(context.topology_source.get_topology());
  if (role == Role::kWrite) {
    DRIFTLESS_RETURN_IF_ERROR(refuse_write_condition(request));
    DRIFTLESS_RETURN_IF_ERROR(parse_write_origin(request));
  }
  return {};
}

Task<HttpResponse> run_handler(const GatewayContext& context, Role role, JsonRouteHandler serve,
                               ApiRequest request) {
  if (const Status status = check_request(context, request, role); !status) {
    co_return make_error_response(status.error());
  }
  Result<std::string> body = co_await serve(context, request);
  co_return make_json_response(std::move(body));
}

}  // namespace

void add_selection_routes(Router& router, const GatewayContext& context) {
  const auto add_route = [&](Route route, JsonRouteHandler serve) {
    route.handler = std::bind_front(run_handler, std::cref(context), route.role, serve);
    router.add_route(std::move(route));
  };
  add_route({"POST", "/v1/count", Role::kRead}, serve_count);
  add_route({"POST", "/v1/list", Role::kRead}, serve_list);
  add_route({"POST", "/v1/delete", Role::kWrite}, serve_delete);
  add_route({"POST", "/v1/documents", Role::kWrite, {}, kMaxRequestBodyBytes}, write_documents);
}

}  // namespace driftless
