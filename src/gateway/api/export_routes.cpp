// The reads from which `driftless backup` is made.
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <limits>

#include "common/json.h"
#include "gateway/api/query_parameters.h"
#include "gateway/api/routes.h"
#include "gateway/backup/document_export.h"
#include "gateway/backup/export_response.h"
#include "gateway/backup/shard_states.h"
#include "gateway/documents/document_lock.h"
#include "replication/restore_state.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr std::chrono::seconds kPageTimeout{5};
constexpr Version kMaxCursor = std::numeric_limits<int64_t>::max();

using ExportHandler = Task<HttpResponse> (*)(const GatewayContext&, const ApiRequest&, const Topology&);

Result<TopologyPointer> authorize_export(const GatewayContext& context, const ApiRequest& request) {
  if (!request.caller.mandatory_filter.empty()) {
    return make_error(ErrorCode::kForbidden, "an API key with a filter may not export");
  }
  return context.topology_source.get_topology();
}

Result<proto::ExportRequest> parse_export_request(const std::string& query_string, size_t shard_count) {
  const Result<QueryParameters> parameters = parse_query_parameters(query_string, {"shard", "after", "last"});
  DRIFTLESS_RETURN_IF_ERROR(parameters);
  if (!parameters->contains("shard")) {
    return make_error(ErrorCode::kInvalidArgument, "shard is missing: expected shard=N[&after=CURSOR]");
  }
  proto::ExportRequest request;
  request.set_last_version(std::numeric_limits<Version>::max() - 1);
  for (const auto& [name, text] : *parameters) {
    const auto value = parse_integer_parameter(name, text, 0, name == "shard" ? shard_count - 1 : kMaxCursor);
    DRIFTLESS_RETURN_IF_ERROR(value);
    if (name == "shard") {
      request.set_shard(*value);
    } else if (name == "after") {
      request.set_after_version(*value);
    } else {
      request.set_last_version(*value);
    }
  }
  if (request.last_version() < request.after_version()) {
    return make_error(ErrorCode::kInvalidArgument, "last is {}: expected at least after={}",
                      request.last_version(), request.after_version());
  }
  return request;
}

// Returns the addresses of the shard's replicas, in the order in which to try them. A drifted replica will
// do, because drift changes no text. The primary comes last among the serving ones, since it also takes
// writes.
std::vector<std::string> list_export_sources(const ClusterView& view, ShardId shard) {
  const proto::ShardRoute& route = view.routes[to_underlying(shard)];
  std::vector<const proto::ReplicaRoute*> replicas;
  for (const proto::ReplicaRoute& replica : route.replicas()) {
    replicas.push_back(&replica);
  }
  std::ranges::stable_sort(replicas, {}, [&](const proto::ReplicaRoute* replica) {
    return std::pair(!replica->is_serving(), replica->node() == route.primary());
  });
  std::vector<std::string> addresses;
  for (const proto::ReplicaRoute* replica : replicas) {
    if (const proto::Member* member = view.find_member(replica->node())) {
      addresses.push_back(get_peer_address(*member));
    }
  }
  return addresses;
}

Task<Result<proto::ExportResponse>> request_page(const GatewayContext& context, const ClusterView& view,
                                                 const proto::ExportRequest& request) {
  Error error{ErrorCode::kUnavailable, "none is known"};
  for (const std::string& address : list_export_sources(view, ShardId{request.shard()})) {
    auto page = co_await await_callback<Result<proto::ExportResponse>>([&](auto on_reply) {
      context.write_client.call<proto::ExportResponse>(address, request, kPageTimeout, std::move(on_reply));
    });
    if (page && page->digest() == hash_bytes(page->lines())) {
      co_return page;
    }
    error = page ? Error{ErrorCode::kCorruption, "the page does not match its digest"} : page.error();
  }
  co_return make_error(
      error.code == ErrorCode::kOverloaded ? ErrorCode::kOverloaded : ErrorCode::kUnavailable,
      "no replica exported shard {}: {}", request.shard(), error.message);
}

// Each line is an ID as a JSON string, or the result of format_passage_line.
void audit_exported_lines(const Caller& caller, const std::string& lines) {
  if (!caller.audit) {
    return;
  }
  std::vector<std::string> ids;
  for (const absl::string_view line : absl::StrSplit(lines, '\n', absl::SkipEmpty())) {
    ids.emplace_back(absl::StripPrefix(line.substr(0, line.find(R"(,"text":)")), R"({"id":)"));
  }
  caller.audit->add_json("ids", fmt::format("[{}]", fmt::join(ids, ",")));
}

template <bool kListsOnlyIds>
Task<HttpResponse> handle_page_export(const GatewayContext& context, const ApiRequest& request,
                                      const Topology& topology) {
  Result<proto::ExportRequest> export_request =
      parse_export_request(request.query_string, topology.shards.size());
  if (!export_request) {
    co_return make_error_response(export_request.error());
  }
  export_request->set_lists_only_ids(kListsOnlyIds);
  Result<proto::ExportResponse> page = co_await request_page(context, *topology.view, *export_request);
  if (!page) {
    co_return make_error_response(page.error());
  }
  audit_exported_lines(request.caller, page->lines());
  HttpResponse response =
      make_export_response(context, std::move(*page->mutable_lines()), "application/x-ndjson");
  if (page->next_after_version() != 0) {
    response.headers.emplace_back(kNextCursorHeader, std::to_string(page->next_after_version()));
  } else {
    response.headers.emplace_back(kPassageCountHeader, std::to_string(page->passage_count()));
  }
  co_return response;
}

Task<HttpResponse> handle_model_export(const GatewayContext& context, const ApiRequest& /*request*/,
                                       const Topology& topology) {
  const Result<proto::ModelReference> model = co_await find_active_model(context);
  if (!model) {
    co_return make_error_response(model.error());
  }
  HttpResponse response = co_await run_work(&context.workers, [&] {
    const auto copy_bytes = [](const ModelBundlePointer& bundle) { return std::string(bundle->get_bytes()); };
    return make_export_response(context, context.drift.load_model(*model).map(copy_bytes),
                                "application/octet-stream");
  });
  response.headers.emplace_back("Driftless-Shard-Count", std::to_string(topology.shards.size()));
  co_return response;
}

std::string format_export_state(const ExportState& state) {
  return format_json(
      json::object{{"last_versions", json::value_from(state.last_versions)},
                   {"max_deleted_first_versions", json::value_from(state.max_deleted_first_versions)},
                   {"locked_id_hashes", json::value_from(state.locked_id_hashes)},
                   {"unfinished_id_digests", json::value_from(state.unfinished_id_digests)}});
}

// The shards would refuse the export too, but with an error that a client retries.
Status check_no_unfinished_restore(const std::vector<proto::ShardStateResponse>& shards) {
  if (std::ranges::any_of(shards, has_unfinished_restore, &proto::ShardStateResponse::state)) {
    return make_error(ErrorCode::kConflict, "{}", kUnfinishedRestoreMessage);
  }
  return {};
}

Task<HttpResponse> handle_state_export(const GatewayContext& context, const ApiRequest& /*request*/,
                                       const Topology& /*topology*/) {
  const auto shards = co_await read_shard_states(context);
  if (const Status status = shards.and_then(check_no_unfinished_restore); !status) {
    co_return make_error_response(status.error());
  }
  const Result<ExportState> state = co_await read_export_state(context);
  co_return make_export_response(context, state.map(format_export_state), "application/json");
}

Result<DocumentExportRequest> parse_document_export_request(std::string_view body, size_t shard_count) {
  Result<json::value> fields = parse_json(body);
  DRIFTLESS_RETURN_IF_ERROR(fields);
  if (json::object* object = fields->if_object()) {
    const auto ids = json::try_value_to<std::vector<std::string>>((*object)["ids"]);
    const auto versions = json::try_value_to<std::vector<Version>>((*object)["exported_versions"]);
    const auto max_bytes = json::try_value_to<size_t>(object->emplace("max_bytes", 0).first->value());
    if (max_bytes && ids && !ids->empty() && ids->size() <= kMaxLockedDocumentCount && versions &&
        versions->size() == shard_count) {
      return DocumentExportRequest{*ids, *versions,
                                   std::clamp(*max_bytes, kMinDocumentExportBytes, kMaxDocumentExportBytes)};
    }
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "the body must have 1 to {} document IDs in ids, and {} integers in exported_versions, got {}",
      kMaxLockedDocumentCount, shard_count, abbreviate_json(*fields));
}

std::string format_exported_documents(const ExportedDocuments& exported) {
  json::array rows;
  for (const proto::UnfinishedDocument& document : exported.unfinished_documents) {
    rows.emplace_back(absl::Base64Escape(document.SerializeAsString()));
  }
  return format_json(json::object{{"passage_indexes", json::value_from(exported.passage_indexes)},
                                  {"exported_versions", json::value_from(exported.exported_versions)},
                                  {"lines", exported.lines},
                                  {"unfinished_documents", std::move(rows)}});
}

Task<HttpResponse> handle_document_export(const GatewayContext& context, const ApiRequest& request,
                                          const Topology& topology) {
  const auto export_request = parse_document_export_request(request.http.body, topology.shards.size());
  if (!export_request) {
    co_return make_error_response(export_request.error());
  }
  if (request.caller.audit) {
    request.caller.audit->add_json("documents", format_json(json::value_from(export_request->document_ids)));
  }
  const Result<ExportedDocuments> exported = co_await export_documents(context, request, *export_request);
  // The router repeats this check only after an administrator's GET.
  if (const auto& check_credentials = request.caller.check_credentials) {
    if (const Status status = check_credentials(); !status) {
      co_return make_error_response(status.error());
    }
  }
  co_return co_await run_work(&context.workers, [&] {
    if (exported) {
      audit_exported_lines(request.caller, exported->lines);
    }
    return make_export_response(context, exported.map(format_exported_documents), "application/json");
  });
}

Task<HttpResponse> run_export(const GatewayContext& context, ExportHandler handler, ApiRequest request) {
  const Result<TopologyPointer> topology = authorize_export(context, request);
  if (!topology) {
    co_return make_error_response(topology.error());
  }
  co_return co_await handler(context, request, **topology);
}

}  // namespace

void add_export_routes(Router& router, const GatewayContext& context) {
  const auto add_route = [&](Route route, ExportHandler handler) {
    route.role = Role::kAdmin;
    route.handler = std::bind_front(run_export, std::cref(context), handler);
    router.add_route(std::move(route));
  };
  add_route({.method = "GET", .path = "/v1/export/passages", .has_query_parameters = true},
            handle_page_export<false>);
  add_route({.method = "GET", .path = "/v1/export/ids", .has_query_parameters = true},
            handle_page_export<true>);
  add_route({.method = "GET", .path = "/v1/export/model"}, handle_model_export);
  add_route({.method = "GET", .path = "/v1/export/state"}, handle_state_export);
  add_route({.method = "POST", .path = "/v1/export/documents"}, handle_document_export);
}

}  // namespace driftless
