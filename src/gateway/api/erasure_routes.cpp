// Starts an erasure on every node, and reports its progress. The nodes hold all its state.
#include <charconv>
#include <map>

#include "common/concurrency/coroutine.h"
#include "common/exception_report.h"
#include "common/json.h"
#include "common/random_id.h"
#include "gateway/api/routes.h"
#include "proto/erasure.pb.h"
#include "proto/search_sample.pb.h"
#include "rpc/broadcast_call.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr std::chrono::seconds kNodeTimeout{2};
constexpr size_t kErasureIdLength = 16;
constexpr uint64_t kInitialSpaceRevision = 1;

using NodeReplies = RepliesByName<proto::ErasureResponse>;

Task<NodeReplies> request_erasure(RpcClient& client, AddressesByName addresses, uint64_t erasure_id) {
  proto::ErasureRequest request;
  request.set_erasure_id(erasure_id);
  co_return co_await await_callback<NodeReplies>([&](Callback<void(NodeReplies)> on_replies) {
    call_peers<proto::ErasureResponse>(client, addresses, request, kNodeTimeout, std::move(on_replies));
  });
}

// No reply may be an error.
std::map<uint32_t, uint64_t> find_max_positions(const NodeReplies& replies) {
  std::map<uint32_t, uint64_t> max_positions;
  for (const auto& [node, reply] : replies) {
    for (const auto& [shard, position] : reply->erased_positions()) {
      max_positions[shard] = std::max(max_positions[shard], position);
    }
  }
  return max_positions;
}

// Returns the nodes that have erased less of some shard's log than another node. No reply may be an error.
AddressesByName list_lagging_nodes(const ClusterView& view, const NodeReplies& replies) {
  std::map<uint32_t, uint64_t> max_positions = find_max_positions(replies);
  AddressesByName addresses;
  for (const auto& [node, reply] : replies) {
    for (const auto& [shard, position] : reply->erased_positions()) {
      if (position < max_positions[shard]) {
        addresses[node] = view.members.at(node).address();
      }
    }
  }
  return addresses;
}

json::array format_waits(const ClusterView& view, const NodeReplies& replies) {
  std::map<std::string, json::array> shards_by_node;
  for (const proto::ShardRoute& route : view.routes) {
    for (const proto::ReplicaRoute& replica : route.replicas()) {
      shards_by_node[replica.node()].emplace_back(route.shard());
    }
  }
  json::array waits;
  const auto add_wait = [&](const std::string& node, const json::array& shards, const std::string& reason) {
    waits.push_back(
        {{"node", node}, {"shards", shards.empty() ? shards_by_node[node] : shards}, {"reason", reason}});
  };
  for (const auto& [node, reply] : replies) {
    if (!reply) {
      add_wait(node, {}, "unreachable: " + reply.error().message);
      continue;
    }
    for (const proto::ErasureWait& wait : reply->waits()) {
      add_wait(node, json::array(wait.shards().begin(), wait.shards().end()), wait.reason());
    }
    for (const std::string& known_node : reply->known_nodes()) {
      shards_by_node.try_emplace(known_node);
    }
  }
  for (const auto& [node, shards] : shards_by_node) {
    if (!replies.contains(node)) {
      add_wait(node, shards, "not known to this gateway");
    }
  }
  return waits;
}

// A sample is only in memory. A gateway that this request cannot reach deletes it when it next polls the
// nodes, or fails to.
Task<json::array> list_sample_waits(RpcClient& client, const ClusterView& view,
                                    const NodeReplies& node_replies) {
  using Replies = RepliesByName<proto::SampleErasureResponse>;
  const std::map<uint32_t, uint64_t> positions = find_max_positions(node_replies);
  proto::SampleErasureRequest request;
  request.mutable_erased_positions()->insert(positions.begin(), positions.end());
  const AddressesByName addresses = view.list_member_addresses(proto::ROLE_GATEWAY);
  const Replies replies = co_await await_callback<Replies>([&](Callback<void(Replies)> on_replies) {
    call_peers<proto::SampleErasureResponse>(client, addresses, request, kNodeTimeout, std::move(on_replies));
  });
  json::array waits;
  for (const auto& [name, reply] : replies) {
    if (reply && !reply->is_erased()) {
      waits.push_back({{"node", name}, {"shards", json::array()}, {"reason", "deleting its search sample"}});
    }
  }
  co_return waits;
}

// Also asks the nodes without replicas, whose files may hold the rows of earlier ones.
Task<json::array> list_node_waits(RpcClient& client, const ClusterView& view, uint64_t erasure_id) {
  const NodeReplies replies =
      co_await request_erasure(client, view.list_member_addresses(proto::ROLE_NODE), erasure_id);
  json::array waits = format_waits(view, replies);
  const AddressesByName lagging_nodes = waits.empty() ? list_lagging_nodes(view, replies) : AddressesByName();
  if (!lagging_nodes.empty()) {
    // An entry from before the erasure may have reached these nodes after their pass. All such entries are
    // committed now, so one more pass, under a derived ID, covers them.
    NodeReplies second_replies = co_await request_erasure(client, lagging_nodes, ~erasure_id);
    second_replies.insert(replies.begin(), replies.end());
    waits = format_waits(view, second_replies);
  }
  if (waits.empty()) {
    waits = co_await list_sample_waits(client, view, replies);
  }
  co_return waits;
}

// A gateway or controller stores no passage, so an unreachable one delays an erasure only after an upgrade.
Task<json::array> list_retired_model_waits(RpcClient& client, const ClusterView& view) {
  using Replies = RepliesByName<proto::RetiredModelResponse>;
  proto::RetiredModelRequest request;
  request.add_used_digests(view.settings.spaces().active().bundle_digest());
  request.add_used_digests(view.settings.spaces().target().bundle_digest());
  AddressesByName addresses;
  for (const auto& [name, member] : view.members) {
    addresses[name] = member.address();
  }
  const Replies replies = co_await await_callback<Replies>([&](Callback<void(Replies)> on_replies) {
    call_peers<proto::RetiredModelResponse>(client, addresses, request, kNodeTimeout, std::move(on_replies));
  });
  const bool has_upgraded = view.settings.spaces().revision() > kInitialSpaceRevision;
  json::array waits;
  for (const auto& [name, reply] : replies) {
    if (reply ? reply->file_count() > 0 : has_upgraded || view.members.at(name).role() == proto::ROLE_NODE) {
      waits.push_back(
          {{"node", name},
           {"shards", json::array()},
           {"reason", reply ? "deleting a retired model" : "unreachable: " + reply.error().message}});
    }
  }
  co_return waits;
}

// Returns null while the gateway has not loaded the active model.
json::value format_has_readable_words(const DriftService& drift, const ClusterView& view) {
  const ModelBundlePointer model = drift.find_model(SpaceId{view.settings.spaces().active().space()});
  return model ? json::value(model->has_readable_words()) : json::value();
}

Task<> report_erasure(const GatewayContext& context, uint64_t erasure_id, HttpResponder respond) {
  json::array waits;
  json::value has_readable_words;
  // A node that has replied may still get a replica from one that has not. It reports that in the second
  // round.
  for (int round = 0; round < 2 && waits.empty(); ++round) {
    const Result<TopologyPointer> topology = context.topology_source.get_topology();
    if (!topology) {
      respond(make_error_response(topology.error()));
      co_return;
    }
    const ClusterView& view = *(*topology)->view;
    waits = co_await list_node_waits(context.write_client, view, erasure_id);
    if (waits.empty()) {
      waits = co_await list_retired_model_waits(context.write_client, view);
    }
    has_readable_words = format_has_readable_words(context.drift, view);
  }
  respond(
      make_json_response(json::serialize(json::object{{"id", fmt::format("{:016x}", erasure_id)},
                                                      {"done", waits.empty()},
                                                      {"waiting_for", waits},
                                                      {"model_has_readable_words", has_readable_words}})));
}

void handle_erasure_start(const GatewayContext& context, const ApiRequest& /*request*/,
                          HttpResponder respond) {
  spawn_task(context.cluster_loop,
             run_request_task(report_erasure(context, generate_random_id(), std::move(respond))));
}

void handle_erasure_progress(const GatewayContext& context, const ApiRequest& request,
                             HttpResponder respond) {
  const std::string_view text = request.path_parameter;
  uint64_t erasure_id = 0;
  if (text.size() != kErasureIdLength ||
      std::from_chars(text.begin(), text.end(), erasure_id, 16).ptr != text.end()) {
    respond(make_error_response(
        {ErrorCode::kInvalidArgument, fmt::format("the erasure ID is {}: expected {} hexadecimal digits",
                                                  abbreviate_json(json::value(text)), kErasureIdLength)}));
    return;
  }
  spawn_task(context.cluster_loop, run_request_task(report_erasure(context, erasure_id, std::move(respond))));
}

}  // namespace

void add_erasure_routes(Router& router, const GatewayContext& context) {
  router.add_route(
      {"POST", "/v1/erasures", Role::kAdmin, std::bind_front(handle_erasure_start, std::cref(context))});
  router.add_route({"GET", "/v1/erasures/{id}", Role::kAdmin,
                    std::bind_front(handle_erasure_progress, std::cref(context))});
}

}  // namespace driftless
