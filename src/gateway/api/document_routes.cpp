// The routes that read and write whole documents.
#include "common/hash.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "common/passages/filter_cost.h"
#include "gateway/api/json_routes.h"
#include "gateway/api/passage_page_json.h"
#include "gateway/api/query_parameters.h"
#include "gateway/api/routes.h"
#include "gateway/api/selection_request.h"
#include "gateway/documents/document_write.h"
#include "gateway/documents/metadata_update.h"
#include "gateway/routing/replica_call.h"
#include "gateway/selection/shard_selection.h"
#include "proto/document.pb.h"

namespace driftless {
namespace {

Result<proto::DocumentPageRequest> parse_page_request(const ApiRequest& request) {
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
  proto::DocumentPageRequest page_request;
  page_request.set_document_id(id);
  page_request.set_start_index(*start_index);
  page_request.set_limit(*limit);
  page_request.set_access_filter(request.caller.mandatory_filter);
  return page_request;
}

std::string format_document_page(proto::DocumentPageResponse reply, const Caller& caller,
                                 const ShardMap& shard_map) {
  PassagePage page;
  std::ranges::move(*reply.mutable_passages(), std::back_inserter(page.passages));
  const std::string next_start =
      reply.has_more() ? std::to_string(parse_passage_id(page.passages.back().id()).value().index + 1)
                       : "null";
  return format_passage_page(
      page, caller, shard_map,
      fmt::format(R"("next_start":{},"digest":"{}")", next_start, encode_hex(reply.digest())));
}

Task<Result<std::string>> serve_document(const GatewayContext& context, const ApiRequest& request) {
  Result<proto::DocumentPageRequest> page_request = parse_page_request(request);
  if (!page_request) {
    co_return tl::unexpected(page_request.error());
  }
  const ShardId shard =
      context.topology_source.get_shard_map().find_document_shard(page_request->document_id());
  page_request->set_shard(to_underlying(shard));
  Result<proto::DocumentPageResponse> reply = co_await call_any_replica<proto::DocumentPageResponse>(
      context, shard, *page_request, Clock::now() + kShardReadTimeout, kShardReadHedgeDelay);
  if (!reply) {
    co_return tl::unexpected(reply.error());
  }
  if (reply->is_incomplete()) {
    co_return make_error(
        ErrorCode::kUnavailable,
        "a change of the document \"{}\" had failed before the upgrade to release 0.3.0, so its "
        "passages may be of two versions: write the document again, or delete it",
        page_request->document_id());
  }
  if (reply->digest().empty()) {
    co_return make_error(ErrorCode::kNotFound, "no document has the id \"{}\"", page_request->document_id());
  }
  const size_t size_bytes = reply->ByteSizeLong();
  if (const Status status = request.http.response_memory->try_grow(size_bytes); !status) {
    co_return tl::unexpected(status.error());
  }
  co_return co_await run_sized_work(context, size_bytes, [&] {
    return format_document_page(std::move(*reply), request.caller, context.topology_source.get_shard_map());
  });
}

Result<MetadataChange> parse_metadata_change(const ApiRequest& request, const Selection& selection) {
  if (request.caller.audit) {
    for (const auto& [field, value] : selection.other_fields) {
      request.caller.audit->add_json(field, format_json(value));
    }
  }
  return parse_write_origin(request).and_then([&](const WriteOrigin& origin) {
    return MetadataChange::parse(selection.other_fields, origin, *selection.schema);
  });
}

Task<Result<std::string>> serve_update(const GatewayContext& context, const ApiRequest& request) {
  const size_t body_bytes = estimate_filter_bytes(request.http.body);
  static constexpr auto kFields =
      std::to_array<std::string_view>({"filter", "set", "remove", "dry_run", "confirm"});
  const Result<Selection> selection = co_await parse_change(context, request, kFields);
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
  add_json_route(router, context, {"POST", "/v1/update", Role::kWrite}, serve_update);
}

}  // namespace driftless
