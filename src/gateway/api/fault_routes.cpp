#include "common/json.h"
#include "embedding/drift/embedder_fault.h"
#include "gateway/api/json_fields.h"
#include "gateway/api/routes.h"
#include "rpc/broadcast_call.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr size_t kMaxFaultBodyBytes = size_t{1} << 20;
// A fault with stored_fraction embeds a whole replica before it replies.
constexpr std::chrono::minutes kFaultTimeout{30};

struct FaultPlan {
  proto::FaultRequest request;
  std::vector<const proto::Member*> targets;
};

Status add_gateway_target(FaultPlan& plan, const json::value& name, const ClusterView& view) {
  const proto::Member* member = name.is_string() ? view.find_member(name.get_string()) : nullptr;
  if (member == nullptr || member->role() != proto::ROLE_GATEWAY) {
    return make_error(ErrorCode::kInvalidArgument, "gateway is {}: expected the name of a gateway",
                      abbreviate_json(name));
  }
  plan.targets.push_back(member);
  return {};
}

Status add_shard_targets(FaultPlan& plan, const json::object& body, const ClusterView& view) {
  const Result<uint32_t> shard = parse_integer_field("shard", body.at("shard"), 0, view.routes.size() - 1);
  DRIFTLESS_RETURN_IF_ERROR(shard);
  plan.request.set_shard(*shard);
  for (const proto::ReplicaRoute& replica : view.routes[*shard].replicas()) {
    plan.targets.push_back(view.find_member(replica.node()));
  }
  if (plan.targets.empty() || std::ranges::count(plan.targets, nullptr) != 0) {
    return make_error(ErrorCode::kUnavailable, "the replicas of shard {} are not known yet", *shard);
  }
  if (const json::value* field = body.if_contains("replica"); field != nullptr && !field->is_null()) {
    const Result<uint32_t> replica = parse_integer_field("replica", *field, 0, plan.targets.size() - 1);
    DRIFTLESS_RETURN_IF_ERROR(replica);
    plan.targets = {plan.targets[*replica]};
  }
  return {};
}

// A request that holds or releases a shard's repair needs no kind.
Status check_kind_and_hold(const json::value& body) {
  const json::object* fields = body.if_object();
  if (fields != nullptr && fields->contains("hold_repair_seconds")) {
    DRIFTLESS_RETURN_IF_ERROR(parse_integer_field("hold_repair_seconds", fields->at("hold_repair_seconds"), 0,
                                                  std::chrono::seconds(kFaultTimeout).count()));
    if (!fields->contains("shard")) {
      return make_error(ErrorCode::kInvalidArgument, "hold_repair_seconds needs a shard as the target");
    }
    if (!fields->contains("kind") && !fields->contains("stored_fraction")) {
      return {};
    }
  }
  return parse_embedder_fault(body).map([](const EmbedderFault& /*fault*/) {});
}

Result<FaultPlan> plan_fault(const std::string& body, const ClusterView& view) {
  if (!view.settings.is_fault_injection_enabled()) {
    return make_error(ErrorCode::kForbidden, "the cluster was started without --enable-fault-injection");
  }
  if (body.size() > kMaxFaultBodyBytes) {
    return make_error(ErrorCode::kTooLarge, "the fault body has {} bytes: the limit is {}", body.size(),
                      kMaxFaultBodyBytes);
  }
  const Result<json::value> document = parse_json(body);
  DRIFTLESS_RETURN_IF_ERROR(document);
  DRIFTLESS_RETURN_IF_ERROR(check_kind_and_hold(*document));
  const json::object& fields = document->as_object();
  if (const json::value* fraction = fields.if_contains("stored_fraction");
      fraction != nullptr &&
      (!fraction->is_number() || fraction->to_number<double>() < 0 || fraction->to_number<double>() > 1)) {
    return make_error(ErrorCode::kInvalidArgument, "stored_fraction is {}: expected a number from 0 to 1",
                      abbreviate_json(*fraction));
  }
  if (const json::value* flag = fields.if_contains("perturb_stored"); flag != nullptr && !flag->is_bool()) {
    return make_error(ErrorCode::kInvalidArgument, "perturb_stored is {}: expected true or false",
                      abbreviate_json(*flag));
  }
  if (fields.contains("shard") == fields.contains("gateway")) {
    return make_error(ErrorCode::kInvalidArgument, "a fault needs one target: either shard or gateway");
  }
  FaultPlan plan;
  plan.request.set_body(body);
  DRIFTLESS_RETURN_IF_ERROR(fields.contains("shard") ? add_shard_targets(plan, fields, view)
                                                     : add_gateway_target(plan, fields.at("gateway"), view));
  return plan;
}

Result<std::string> format_fault_reply(const RepliesByName<proto::FaultResponse>& replies) {
  json::array target_names;
  uint64_t reembedded_count = 0;
  for (const auto& [name, reply] : replies) {
    if (!reply) {
      return make_error(ErrorCode::kUnavailable, "{}: {}", name, reply.error().message);
    }
    target_names.emplace_back(name);
    reembedded_count += reply->reembedded_count();
  }
  return json::serialize(json::object{{"targets", target_names}, {"reembedded_count", reembedded_count}});
}

void handle_fault(const GatewayContext& context, const ApiRequest& request, HttpResponder respond) {
  const Result<TopologyPointer> topology = context.topology_source.get_topology();
  const Result<FaultPlan> plan = topology.and_then(
      [&](const TopologyPointer& current) { return plan_fault(request.http.body, *current->view); });
  if (!plan) {
    respond(make_error_response(plan.error()));
    return;
  }
  AddressesByName targets;
  for (const proto::Member* target : plan->targets) {
    targets[target->name()] = target->address();
  }
  call_peers<proto::FaultResponse>(context.write_client, targets, plan->request, kFaultTimeout,
                                   [respond = std::move(respond)](const auto& replies) mutable {
                                     respond(make_json_response(format_fault_reply(replies)));
                                   });
}

}  // namespace

void add_fault_routes(Router& router, const GatewayContext& context) {
  router.add_route({"POST", "/v1/faults", Role::kAdmin, std::bind_front(handle_fault, std::cref(context))});
}

void register_fault_method(RpcServer& server, const GatewayContext& context) {
  server.register_method<proto::FaultRequest, proto::FaultResponse>(
      [&context](proto::FaultRequest request, Responder<proto::FaultResponse> respond) {
        context.workers.submit(
            [&context, request = std::move(request), respond = std::move(respond)]() mutable {
              respond(context.drift.inject_fault(request.body()).map([] { return proto::FaultResponse(); }));
            });
      });
}

}  // namespace driftless
