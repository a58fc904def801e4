// The routes that read and write whole documents.
#include "common/hash.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "gateway/api/json_routes.h"
#include "gateway/api/passage_page_json.h"
#include "gateway/api/query_parameters.h"
#include "gateway/api/routes.h"
#include "gateway/documents/document_write.h"
#include "gateway/selection/passage_fetch.h"
#include "proto/document.pb.h"
#include "schema/passage.h"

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
  Result<proto::DocumentPageResponse> reply = co_await read_document_page(context, *page_request);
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

}  // namespace

void add_document_routes(Router& router, const GatewayContext& context) {
  add_json_route(router, context,
                 {.method = "GET", .path = "/v1/document", .role = Role::kRead, .has_query_parameters = true},
                 serve_document, "document");
  add_json_route(router, context,
                 {.method = "POST",
                  .path = "/v1/documents",
                  .role = Role::kWrite,
                  .max_body_bytes = kMaxRequestBodyBytes,
                  .accepts_json_array = true,
                  .is_cancellable = true},
                 write_documents);
}

}  // namespace driftless
