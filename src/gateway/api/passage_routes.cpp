#include <iterator>

#include "common/cluster_version.h"
#include "common/exception_report.h"
#include "common/json.h"
#include "gateway/api/entity_tags.h"
#include "gateway/api/query_parameters.h"
#include "gateway/api/routes.h"
#include "gateway/api/search_json.h"
#include "gateway/selection/passage_fetch.h"
#include "gateway/write/request_identity.h"
#include "gateway/write/request_records.h"
#include "gateway/write/shard_write.h"
#include "replication/write_condition.h"

namespace driftless {
namespace {

constexpr std::chrono::seconds kGetTimeout{3};

HttpResponse make_write_response(const ApiRequest& request, const Result<proto::WriteResponse>& reply,
                                 std::string_view content_tag) {
  const Status status =
      reply.and_then([](const proto::WriteResponse& applied) { return check_mutation_applied(applied, 0); });
  if (!status) {
    return make_error_response(status.error());
  }
  const Version version = reply->versions(0);
  HttpResponse response{.body = R"({"id":)"};
  append_json_string(response.body, request.path_parameter);
  append_version(response.body, version, request.caller.may_see_versions());
  response.body += '}';
  if (request.http.method == "PUT") {
    response.headers.emplace_back("ETag", format_entity_tag(request.caller, version, content_tag));
  }
  return response;
}

Result<PassageLine> parse_request_line(const ApiRequest& request, const WriteOrigin& origin) {
  if (request.http.method == "DELETE") {
    return PassageLine{.passage = {.id = request.path_parameter}, .is_delete = true};
  }
  Result<Passage> passage =
      parse_passage_body(request.path_parameter, request.http.body, {.date_order = origin.date_order});
  DRIFTLESS_RETURN_IF_ERROR(passage);
  return PassageLine{.passage = std::move(*passage)};
}

struct PassageWrite {
  proto::WriteBatch batch;
  std::string content_tag;  // Of the request's passage, which the batch lacks if it only records an outcome.
  bool needs_stored_tag = false;
  // If not empty, an attempt under another cluster version has had this request ID.
  std::string alternative_request_id;
};

std::string compute_write_id(const ApiRequest& request, const WriteOrigin& origin,
                             const proto::WriteCondition& condition) {
  const std::string& id = request.path_parameter;
  RequestIdentity identity(
      origin, fmt::format("{} {} {}{}", request.http.method, id.size(), id, condition.SerializeAsString()));
  if (request.http.method != "DELETE") {
    identity.add_line(request.http.body, {}, id);
  }
  return identity.compute_request_id(/*part_index=*/0);
}

Result<PassageWrite> build_write(const ApiRequest& request) {
  const Result<WriteOrigin> origin = parse_write_origin(request);
  DRIFTLESS_RETURN_IF_ERROR(origin);
  DRIFTLESS_RETURN_IF_ERROR(validate_id(request.path_parameter));
  const Result<proto::WriteCondition> condition = parse_write_condition(request.http, request.caller);
  DRIFTLESS_RETURN_IF_ERROR(condition);
  Result<PassageLine> line = parse_request_line(request, *origin);
  DRIFTLESS_RETURN_IF_ERROR(line);
  const Result<bool> is_hidden = check_line_walls(*origin, *line);
  DRIFTLESS_RETURN_IF_ERROR(is_hidden);
  // The tags that match for the caller depend on its walls, which may change before a retry.
  const Result<proto::WriteCondition> sent_condition = parse_write_condition(request.http, Caller());
  DRIFTLESS_RETURN_IF_ERROR(sent_condition);
  PassageWrite write{.content_tag = compute_content_tag(line->passage.text, line->passage.metadata),
                     .needs_stored_tag = !origin->idempotency_key.empty() &&
                                         !line->passage.metadata.empty() &&
                                         !request.caller.may_see_versions()};
  std::string request_id = compute_write_id(request, *origin, *sent_condition);
  // Cluster version 1 hashes only the tags that match for the caller, as release 0.3.0 does.
  if (!origin->idempotency_key.empty() && condition->ByteSizeLong() != sent_condition->ByteSizeLong()) {
    write.alternative_request_id = compute_write_id(request, *origin, *condition);
    if (!has_cluster_version(ClusterVersion::kRelease040)) {
      request_id.swap(write.alternative_request_id);
    }
  }
  proto::Mutation& mutation = add_mutation(write.batch, std::move(*line));
  mutation.set_is_metadata_hidden(*is_hidden);
  if (condition->ByteSizeLong() != 0) {
    *mutation.mutable_condition() = *condition;
  }
  complete_batch(write.batch, std::move(request_id), *origin);
  return write;
}

// The attempt that applied may have had the same JSON in other bytes, such as another order of members.
Task<> respond_with_stored_tag(const GatewayContext& context, ApiRequest request, proto::WriteResponse reply,
                               std::string content_tag, HttpResponder respond) {
  const Result<proto::GetResponse> stored =
      co_await fetch_passage(context, request.path_parameter, Clock::now() + kGetTimeout);
  if (stored && stored->passage().version() == reply.versions(0)) {
    content_tag = compute_content_tag(stored->passage().text(), stored->passage().metadata());
  }
  respond(make_write_response(request, reply, content_tag));
}

void send_write(const GatewayContext& context, ShardId shard, PassageWrite write, ApiRequest request,
                HttpResponder respond) {
  const ClientConnection connection = make_client_connection(request);
  proto::WriteBatch batch = std::move(write.batch);
  auto on_reply = [&context, request = std::move(request), write = std::move(write),
                   respond = std::move(respond)](const Result<proto::WriteResponse>& reply) mutable {
    if (write.needs_stored_tag && reply && check_mutation_applied(*reply, 0)) {
      spawn_task(context.cluster_loop,
                 respond_with_stored_tag(context, std::move(request), *reply, std::move(write.content_tag),
                                         std::move(respond)));
    } else {
      respond(make_write_response(request, reply, write.content_tag));
    }
  };
  write_to_shard(context, shard, std::move(batch), connection, OverloadPolicy::kRefuse, std::move(on_reply));
}

Task<> send_write_after_lookup(const GatewayContext& context, ShardId shard, PassageWrite write,
                               ApiRequest request, HttpResponder respond) {
  Status status = co_await refuse_legacy_retry(context, request, LegacyRoute::kPassage);
  if (status && !write.alternative_request_id.empty()) {
    const Result<bool> has_record = co_await has_request_record(context, shard, write.alternative_request_id);
    status = has_record.map([&](bool is_recorded) {
      if (is_recorded) {
        write.batch.set_request_id(write.alternative_request_id);
      }
    });
  }
  if (status) {
    send_write(context, shard, std::move(write), std::move(request), std::move(respond));
  } else {
    respond(make_error_response(status.error()));
  }
}

void write_passage(const GatewayContext& context, ApiRequest request, HttpResponder respond) {
  Result<PassageWrite> write = build_write(request);
  const Result<TopologyPointer> topology = context.topology_source.get_topology();
  if (!write || !topology) {
    respond(make_error_response(write ? topology.error() : write.error()));
    return;
  }
  const ShardId shard = (*topology)->find_shard(request.path_parameter);
  if (write->alternative_request_id.empty() && !may_retry_legacy_request(context, request)) {
    send_write(context, shard, std::move(*write), std::move(request), std::move(respond));
  } else {
    spawn_task(context.cluster_loop, send_write_after_lookup(context, shard, std::move(*write),
                                                             std::move(request), std::move(respond)));
  }
}

void handle_write(const GatewayContext& context, ApiRequest request, HttpResponder respond) {
  if (request.http.body.size() <= kMaxInlineEmbeddingBytes) {
    write_passage(context, std::move(request), std::move(respond));
    return;
  }
  context.workers.submit([&context, request = std::move(request), respond = std::move(respond)]() mutable {
    run_request_step([&] { write_passage(context, std::move(request), std::move(respond)); });
  });
}

// A passage that the caller may not see is reported like an unknown one.
Result<HttpResponse> make_passage_response(const proto::GetResponse& response, const ApiRequest& request,
                                           const Topology& topology) {
  const proto::StoredPassage& passage = response.passage();
  if (!response.has_passage() ||
      !request.caller.may_see_metadata(request.path_parameter, passage.metadata())) {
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
  const Result<proto::GetResponse> reply =
      co_await fetch_passage(context, request.path_parameter, Clock::now() + kGetTimeout);
  Result<HttpResponse> response = reply.and_then(
      [&](const proto::GetResponse& found) { return make_passage_response(found, request, **topology); });
  if (!response) {
    co_return make_error_response(response.error());
  }
  co_return std::move(*response);
}

// Proxies normalize paths, which changes an ID such as "a/../b". They forward a query string unchanged.
void add_id_routes(Router& router, const std::string& method, Role role, const ApiHandler& handler) {
  const bool is_cancellable = role == Role::kWrite;
  router.add_route({.method = method,
                    .path = "/v1/passages/{id}",
                    .role = role,
                    .handler = handler,
                    .is_cancellable = is_cancellable});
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
                    .has_query_parameters = true,
                    .is_cancellable = is_cancellable});
}

}  // namespace

void add_passage_routes(Router& router, const GatewayContext& context) {
  add_id_routes(router, "PUT", Role::kWrite, std::bind_front(handle_write, std::cref(context)));
  add_id_routes(router, "DELETE", Role::kWrite, std::bind_front(handle_write, std::cref(context)));
  add_id_routes(router, "GET", Role::kRead, std::bind_front(handle_get, std::cref(context)));
}

}  // namespace driftless
