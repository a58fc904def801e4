// The reads from which `driftless backup` is made.
#include <limits>

#include "common/text.h"
#include "gateway/api/query_parameters.h"
#include "gateway/api/routes.h"
#include "proto/backup.pb.h"

namespace driftless {
namespace {

constexpr std::chrono::seconds kPageTimeout{5};

Result<TopologyPointer> authorize_export(const GatewayContext& context, const ApiRequest& request) {
  if (!request.caller.mandatory_filter.empty()) {
    return make_error(ErrorCode::kForbidden, "an API key with a filter may not export");
  }
  return context.topology_source.get_topology();
}

Result<proto::ExportRequest> parse_export_request(const std::string& query_string, size_t shard_count) {
  const Result<QueryParameters> parameters = parse_query_parameters(query_string, {"shard", "after"});
  DRIFTLESS_RETURN_IF_ERROR(parameters);
  if (!parameters->contains("shard")) {
    return make_error(ErrorCode::kInvalidArgument, "shard is missing: expected shard=N[&after=CURSOR]");
  }
  proto::ExportRequest request;
  for (const auto& [name, text] : *parameters) {
    const auto value = parse_integer_parameter(
        name, text, 0, name == "shard" ? shard_count - 1 : std::numeric_limits<int64_t>::max());
    DRIFTLESS_RETURN_IF_ERROR(value);
    if (name == "shard") {
      request.set_shard(*value);
    } else {
      request.set_after_version(*value);
    }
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

struct PageExport {
  RpcClient& client;
  proto::ExportRequest request;
  std::vector<std::string> addresses;
  HttpResponder respond;
};

void request_page(std::unique_ptr<PageExport> state, size_t address_index, const Error& last_error) {
  if (address_index == state->addresses.size()) {
    state->respond(make_error_response(
        {last_error.code == ErrorCode::kOverloaded ? ErrorCode::kOverloaded : ErrorCode::kUnavailable,
         fmt::format("no replica exported shard {}: {}", state->request.shard(), last_error.message)}));
    return;
  }
  RpcClient& client = state->client;
  const std::string address = state->addresses[address_index];
  const proto::ExportRequest request = state->request;
  client.call<proto::ExportResponse>(
      address, request, kPageTimeout,
      [state = std::move(state), address_index](Result<proto::ExportResponse> page) mutable {
        if (!page) {
          request_page(std::move(state), address_index + 1, page.error());
          return;
        }
        HttpResponse response{.body = std::move(*page->mutable_lines()),
                              .content_type = "application/x-ndjson",
                              .headers = {{"Driftless-Page-Digest", fmt::format("{:016x}", page->digest())}}};
        if (page->next_after_version() != 0) {
          response.headers.emplace_back("Driftless-Next-Cursor", std::to_string(page->next_after_version()));
        } else {
          response.headers.emplace_back("Driftless-Passage-Count", std::to_string(page->passage_count()));
        }
        state->respond(std::move(response));
      });
}

void handle_passage_export(const GatewayContext& context, const ApiRequest& request, HttpResponder respond) {
  const Result<TopologyPointer> topology = authorize_export(context, request);
  const Result<proto::ExportRequest> export_request = topology.and_then([&](const TopologyPointer& current) {
    return parse_export_request(request.query_string, current->shards.size());
  });
  if (!export_request) {
    respond(make_error_response(export_request.error()));
    return;
  }
  request_page(
      std::make_unique<PageExport>(PageExport{
          context.write_client, *export_request,
          list_export_sources(*(*topology)->view, ShardId{export_request->shard()}), std::move(respond)}),
      0, {ErrorCode::kUnavailable, "none is known"});
}

void handle_model_export(const GatewayContext& context, const ApiRequest& request, HttpResponder respond) {
  context.workers.submit(
      [&context, topology = authorize_export(context, request), respond = std::move(respond)]() mutable {
        const Result<ModelBundlePointer> bundle = topology.and_then([&](const TopologyPointer& current) {
          return context.drift.load_model(current->view->settings.spaces().active());
        });
        if (!bundle) {
          respond(make_error_response(bundle.error()));
          return;
        }
        respond({.body = std::string((*bundle)->get_bytes()),
                 .content_type = "application/octet-stream",
                 .headers = {{"Driftless-Shard-Count", std::to_string((*topology)->shards.size())}}});
      });
}

}  // namespace

void add_export_routes(Router& router, const GatewayContext& context) {
  router.add_route({.method = "GET",
                    .path = "/v1/export/passages",
                    .role = Role::kAdmin,
                    .handler = std::bind_front(handle_passage_export, std::cref(context)),
                    .has_query_parameters = true});
  router.add_route(
      {"GET", "/v1/export/model", Role::kAdmin, std::bind_front(handle_model_export, std::cref(context))});
}

}  // namespace driftless
