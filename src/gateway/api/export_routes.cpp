// The reads from which `driftless backup` is made.
#include <limits>
#include <random>

#include "common/json.h"
#include "common/random_id.h"
#include "gateway/api/query_parameters.h"
#include "gateway/api/routes.h"
#include "gateway/backup/export_audit.h"
#include "gateway/backup/export_response.h"
#include "gateway/backup/shard_states.h"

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
  const Result<QueryParameters> parameters =
      parse_query_parameters(query_string, {"shard", "after", "snapshot"});
  DRIFTLESS_RETURN_IF_ERROR(parameters);
  if (!parameters->contains("shard")) {
    return make_error(ErrorCode::kInvalidArgument, "shard is missing: expected shard=N[&after=CURSOR]");
  }
  proto::ExportRequest request;
  for (const auto& [name, text] : *parameters) {
    if (name == "snapshot" && text == "new") {
      request.set_new_snapshot_id(0);
      continue;
    }
    const auto value = parse_integer_parameter(name, text, 0, name == "shard" ? shard_count - 1 : kMaxCursor);
    DRIFTLESS_RETURN_IF_ERROR(value);
    if (name == "shard") {
      request.set_shard(*value);
    } else if (name == "after") {
      request.set_after_version(*value);
    } else {
      request.set_snapshot_id(*value);
    }
  }
  return request;
}

// Returns the addresses of the shard's replicas, in the order in which to try them. A drifted replica will
// do, because drift changes no text. The primary comes last among the serving ones, since it also takes
// writes. The order is otherwise random, so that a new snapshot can avoid a replica that has lost the last.
std::vector<std::string> list_export_sources(const ClusterView& view, ShardId shard) {
  const proto::ShardRoute& route = view.routes[to_underlying(shard)];
  std::vector<const proto::ReplicaRoute*> replicas;
  for (const proto::ReplicaRoute& replica : route.replicas()) {
    replicas.push_back(&replica);
  }
  std::ranges::shuffle(replicas, std::mt19937_64(generate_random_id()));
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

// The low bits of a snapshot's ID tell any gateway which node has it.
uint64_t make_snapshot_id(uint64_t number, std::string_view address) {
  constexpr uint64_t kNodeMask = 0xffff;
  return (number & kMaxCursor & ~kNodeMask) | (hash_bytes(address) & kNodeMask);
}

// Chooses the ID of a new snapshot.
Task<Result<proto::ExportResponse>> request_page(const GatewayContext& context, const ClusterView& view,
                                                 proto::ExportRequest& request) {
  Error error{ErrorCode::kUnavailable, "none is known"};
  for (const std::string& address : list_export_sources(view, ShardId{request.shard()})) {
    if (request.has_new_snapshot_id()) {
      request.set_new_snapshot_id(make_snapshot_id(generate_random_id(), address));
    } else if (request.has_snapshot_id() &&
               request.snapshot_id() != make_snapshot_id(request.snapshot_id(), address)) {
      continue;
    }
    auto page = co_await await_callback<Result<proto::ExportResponse>>([&](auto on_reply) {
      context.write_client.call<proto::ExportResponse>(address, request, kPageTimeout, std::move(on_reply));
    });
    if (page && page->digest() == hash_bytes(page->lines())) {
      co_return page;
    }
    error = page ? Error{ErrorCode::kCorruption, "the page does not match its digest"} : page.error();
  }
  if (request.has_snapshot_id() && error.code != ErrorCode::kOverloaded) {
    co_return make_error(ErrorCode::kNotFound, "the snapshot of shard {} is lost, so start a new one: {}",
                         request.shard(), error.message);
  }
  co_return make_error(
      error.code == ErrorCode::kOverloaded ? ErrorCode::kOverloaded : ErrorCode::kUnavailable,
      "no replica exported shard {}: {}", request.shard(), error.message);
}

Task<HttpResponse> handle_page_export(const GatewayContext& context, const ApiRequest& request,
                                      const Topology& topology) {
  Result<proto::ExportRequest> export_request =
      parse_export_request(request.query_string, topology.shards.size());
  if (!export_request) {
    co_return make_error_response(export_request.error());
  }
  if (topology.shard_map.is_pending_child(ShardId{export_request->shard()})) {
    co_return make_error_response(
        {ErrorCode::kConflict,
         fmt::format("shard {} has not replaced its parent yet", export_request->shard())});
  }
  Result<proto::ExportResponse> page = co_await request_page(context, *topology.view, *export_request);
  if (const ShardMap shard_map = context.topology_source.get_shard_map();
      !page && shard_map.is_split(ShardId{export_request->shard()})) {
    co_return make_error_response(
        {ErrorCode::kConflict,
         fmt::format("shard {} has been split: start the export again", export_request->shard())});
  }
  if (!page) {
    co_return make_error_response(page.error());
  }
  if (request.caller.audit) {
    audit_exported_lines(*request.caller.audit, page->lines());
  }
  HttpResponse response =
      make_export_response(context, std::move(*page->mutable_lines()), "application/x-ndjson");
  if (page->next_after_version() != 0) {
    response.headers.emplace_back(kNextCursorHeader, std::to_string(page->next_after_version()));
  } else {
    response.headers.emplace_back(kPassageCountHeader, std::to_string(page->passage_count()));
  }
  if (export_request->has_new_snapshot_id()) {
    response.headers.emplace_back(kSnapshotHeader, std::to_string(export_request->new_snapshot_id()));
  }
  if (auto& ids = *page->mutable_incomplete_document_ids(); !ids.empty()) {
    std::ranges::transform(ids, ids.begin(), compute_document_digest);
    response.headers.emplace_back(kIncompleteDocumentsHeader, fmt::to_string(fmt::join(ids, ",")));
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
  response.headers.emplace_back("Driftless-Shard-Count", std::to_string(topology.all_shards->size()));
  co_return response;
}

Task<HttpResponse> handle_state_export(const GatewayContext& context, const ApiRequest& /*request*/,
                                       const Topology& /*topology*/) {
  const auto shards = co_await read_shard_states(context);
  if (const Status status = shards.and_then(check_no_unfinished_restore); !status) {
    co_return make_error_response(status.error());
  }
  json::array shard_ids;
  uint64_t passage_count = 0;
  for (const ShardId shard : list_read_shards(*shards)) {
    shard_ids.emplace_back(to_underlying(shard));
    passage_count += (*shards)[to_underlying(shard)].state().passage_count();
  }
  const json::object state{{"shards", std::move(shard_ids)}, {"passage_count", passage_count}};
  co_return make_export_response(context, format_json(state), "application/json");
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
            handle_page_export);
  add_route({.method = "GET", .path = "/v1/export/model"}, handle_model_export);
  add_route({.method = "GET", .path = "/v1/export/state"}, handle_state_export);
}

}  // namespace driftless
