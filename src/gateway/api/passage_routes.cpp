#include <iterator>

#include "common/json.h"
#include "gateway/api/entity_tags.h"
#include "gateway/api/query_parameters.h"
#include "gateway/api/routes.h"
#include "gateway/api/search_json.h"
#include "gateway/documents/hidden_documents.h"
#include "gateway/routing/replica_call.h"
#include "gateway/write/long_walls.h"
#include "gateway/write/request_identity.h"
#include "gateway/write/shard_write.h"
#include "replication/write_condition.h"

namespace driftless {
namespace {

constexpr std::chrono::seconds kGetTimeout{3};
constexpr std::chrono::milliseconds kGetHedgeDelay{15};

HttpResponse make_write_response(const ApiRequest& request, Version version, std::string_view content_tag) {
  if (const Status status = check_mutation_applied(version); !status) {
    return make_error_response(status.error());
  }
  HttpResponse response{.body = R"({"id":)"};
  append_json_string(response.body, request.path_parameter);
  append_version(response.body, version, request.caller.may_see_versions());
  response.body += '}';
  if (request.http.method == "PUT") {
    response.headers.emplace_back("ETag", format_entity_tag(request.caller, version, content_tag));
  }
  return response;
}

struct PassageWrite {
  proto::WriteBatch batch;
  // If set, the batch has a placeholder, and this is the reply unless an earlier release applied the request.
  std::optional<Error> refusal;
};

Result<PassageLine> parse_request_line(const ApiRequest& request, const WriteOrigin& origin) {
  if (request.http.method == "DELETE") {
    return PassageLine{.passage = {.id = request.path_parameter}, .is_delete = true};
  }
  const Result<Filter> mandatory_filter = parse_filter_text(request.caller.mandatory_filter);
  DRIFTLESS_RETURN_IF_ERROR(mandatory_filter);
  Result<Passage> passage =
      parse_passage_body(request.path_parameter, request.http.body, {.date_order = origin.date_order});
  DRIFTLESS_RETURN_IF_ERROR(passage);
  DRIFTLESS_RETURN_IF_ERROR(check_metadata_visible(passage->metadata, *mandatory_filter));
  return PassageLine{.passage = std::move(*passage)};
}

Result<PassageWrite> build_batch(const ApiRequest& request) {
  const Result<WriteOrigin> origin = parse_write_origin(request);
  DRIFTLESS_RETURN_IF_ERROR(origin);
  DRIFTLESS_RETURN_IF_ERROR(validate_id(request.path_parameter));
  const Result<proto::WriteCondition> condition = parse_write_condition(request);
  DRIFTLESS_RETURN_IF_ERROR(condition);
  PassageWrite write;
  if (Result<PassageLine> line = parse_request_line(request, *origin)) {
    proto::Mutation& mutation = add_mutation(write.batch, std::move(*line));
    if (condition->ByteSizeLong() != 0) {
      *mutation.mutable_condition() = *condition;
    }
  } else {
    add_placeholder(write.batch, request.path_parameter);
    write.refusal = std::move(line.error());
  }
  protect_walls(write.batch, *origin);
  identify_batch(write.batch, request.caller.mandatory_filter);
  if (!origin->idempotency_key.empty()) {
    Result<RequestIdentity> identity = RequestIdentity::create(*origin, /*shard_count=*/1);
    DRIFTLESS_RETURN_IF_ERROR(identity);
    identity->add_passage_request(request, *condition);
    identity->set_request_ids(write.batch, /*batch_index=*/0, std::array<uint64_t, 1>{});
  }
  if (write.refusal && !needs_shard(write.batch)) {
    return tl::unexpected(*write.refusal);
  }
  return write;
}

void send_write(const GatewayContext& context, ShardId shard, PassageWrite write, ApiRequest request,
                HttpResponder respond) {
  const proto::Mutation& mutation = write.batch.mutations(0);
  const std::string content_tag = compute_content_tag(mutation.text(), mutation.metadata());
  const ClientConnection connection = make_client_connection(request);
  write_to_shard(context, shard, std::move(write.batch), connection, OverloadPolicy::kRefuse,
                 [request = std::move(request), content_tag, refusal = std::move(write.refusal),
                  respond = std::move(respond)](const Result<proto::WriteResponse>& result) mutable {
                   if (!result) {
                     respond(make_error_response(result.error()));
                   } else if (refusal && !check_mutation_applied(result->versions(0))) {
                     respond(make_error_response(*refusal));
                   } else {
                     respond(make_write_response(request, result->versions(0), content_tag));
                   }
                 });
}

Task<> check_document_and_send(const GatewayContext& context, ShardId shard, PassageWrite write,
                               ApiRequest request, HttpResponder respond) {
  proto::Mutation* const mutation = write.batch.mutable_mutations(0);
  const Status status = co_await refuse_hidden_documents(context, request.caller, std::span(&mutation, 1));
  if (!status) {
    respond(make_error_response(status.error()));
    co_return;
  }
  proto::WriteBatch* const batch = &write.batch;
  co_await exempt_harmless_puts(context, request.caller, shard, std::span(&batch, 1));
  send_write(context, shard, std::move(write), std::move(request), std::move(respond));
}

void write_passage(const GatewayContext& context, ApiRequest request, HttpResponder respond) {
  Result<PassageWrite> write = build_batch(request);
  const Result<TopologyPointer> topology = context.topology_source.get_topology();
  if (!write || !topology) {
    respond(make_error_response(write ? topology.error() : write.error()));
    return;
  }
  const ShardId shard = (*topology)->find_shard(request.path_parameter);
  if (write->refusal || (request.caller.mandatory_filter.empty() && !write->batch.has_wall_protection())) {
    send_write(context, shard, std::move(*write), std::move(request), std::move(respond));
  } else {
    spawn_task(context.cluster_loop, check_document_and_send(context, shard, std::move(*write),
                                                             std::move(request), std::move(respond)));
  }
}

void handle_write(const GatewayContext& context, ApiRequest request, HttpResponder respond) {
  if (request.http.body.size() <= kMaxInlineEmbeddingBytes) {
    write_passage(context, std::move(request), std::move(respond));
    return;
  }
  context.workers.submit([&context, request = std::move(request), respond = std::move(respond)]() mutable {
    write_passage(context, std::move(request), std::move(respond));
  });
}

// A passage that the caller may not see is reported like an unknown one.
Result<HttpResponse> make_passage_response(const proto::GetResponse& response, const ApiRequest& request,
                                           const Topology& topology) {
  const Result<Filter> mandatory_filter = parse_filter_text(request.caller.mandatory_filter);
  DRIFTLESS_RETURN_IF_ERROR(mandatory_filter);
  const proto::StoredPassage& passage = response.passage();
  if (!response.has_passage() || !mandatory_filter->matches(extract_attributes(passage.metadata()))) {
    return make_error_response(
        {ErrorCode::kNotFound, fmt::format("no passage has the id \"{}\"", request.path_parameter)},
        /*resource=*/"passage");
  }
  std::string output = R"({"id":)";
  append_json_string(output, request.path_parameter);
  output += ',';
  append_passage_content(output, passage.text(), passage.metadata());
  append_version(output, passage.version(), request.caller.may_see_versions());
  fmt::format_to(std::back_inserter(output), R"(,"shard":{},"space":"{}"}})",
                 to_underlying(topology.find_shard(request.path_parameter)),
                 format_space_id(topology.search_space));
  const std::string content_tag = compute_content_tag(passage.text(), passage.metadata());
  return HttpResponse{
      .body = std::move(output),
      .headers = {{"ETag", format_entity_tag(request.caller, passage.version(), content_tag)}}};
}

Task<HttpResponse> handle_get(const GatewayContext& context, ApiRequest request) {
  const Result<TopologyPointer> topology =
      validate_id(request.path_parameter).and_then([&] { return context.topology_source.get_topology(); });
  if (!topology) {
    co_return make_error_response(topology.error());
  }
  const ShardId shard = (*topology)->find_shard(request.path_parameter);
  proto::GetRequest message;
  message.set_shard(to_underlying(shard));
  message.set_id(request.path_parameter);
  const Result<proto::GetResponse> reply = co_await call_any_replica<proto::GetResponse>(
      context, shard, message, Clock::now() + kGetTimeout, kGetHedgeDelay);
  Result<HttpResponse> response = reply.and_then(
      [&](const proto::GetResponse& found) { return make_passage_response(found, request, **topology); });
  if (!response) {
    co_return make_error_response(response.error());
  }
  co_return std::move(*response);
}

// Proxies normalize paths, which changes an ID such as "a/../b". They forward a query string unchanged.
void add_id_routes(Router& router, const std::string& method, Role role, const ApiHandler& handler) {
  router.add_route({method, "/v1/passages/{id}", role, handler});
  const auto handle_query = [handler](ApiRequest request) {
    Result<QueryParameters> parameters = parse_query_parameters(request.query_string, {"id"});
    if (!parameters) {
      return make_ready_task(make_error_response(parameters.error()));
    }
    request.path_parameter = std::move((*parameters)["id"]);
    return run_api_handler(handler, std::move(request));
  };
  router.add_route({.method = method,
                    .path = "/v1/passage",
                    .role = role,
                    .handler = handle_query,
                    .has_query_parameters = true});
}

}  // namespace

void add_passage_routes(Router& router, const GatewayContext& context) {
  add_id_routes(router, "PUT", Role::kWrite, std::bind_front(handle_write, std::cref(context)));
  add_id_routes(router, "DELETE", Role::kWrite, std::bind_front(handle_write, std::cref(context)));
  add_id_routes(router, "GET", Role::kRead, std::bind_front(handle_get, std::cref(context)));
}

}  // namespace driftless
