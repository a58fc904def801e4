#include "common/json.h"
#include "common/metrics.h"
#include "gateway/access/access_control.h"
#include "gateway/api/routes.h"
#include "membership/control_client.h"

namespace driftless {
namespace {

// Counts include the passages that a restricted caller may not see. A progress is a fraction of such a count.
void redact_counts(boost::json::value& value) {
  if (boost::json::object* object = value.if_object()) {
    for (auto& [key, member] : *object) {
      if (key.ends_with("passage_count") || key.starts_with("remaining_") || key == "total_count" ||
          key == "progress") {
        member = nullptr;
      } else if (key == "shortages") {  // Their amounts follow from the counts.
        member = boost::json::array();
      } else {
        redact_counts(member);
      }
    }
  } else if (boost::json::array* array = value.if_array()) {
    for (boost::json::value& element : *array) {
      redact_counts(element);
    }
  }
}

void add_write_failures(const WriteFailures& failures, boost::json::array& shards) {
  for (const auto& [shard, message] : failures.list_messages()) {
    for (boost::json::value& details : shards) {
      if (details.at("shard").to_number<uint32_t>() == to_underlying(shard)) {
        details.as_object()["write_failure"] = message;
      }
    }
  }
}

void handle_cluster_state(const GatewayContext& context, ControlClient& control_client,
                          const ApiRequest& request, HttpResponder respond) {
  control_client.fetch_cluster_state([&context, is_restricted = !request.caller.mandatory_filter.empty(),
                                      respond = std::move(respond)](Result<std::string> state) mutable {
    if (state && (is_restricted || !context.write_failures->list_messages().empty())) {
      state = parse_json(*state).map([&](boost::json::value document) {
        add_write_failures(*context.write_failures, document.at("shards").as_array());
        if (is_restricted) {
          redact_counts(document);
        }
        return boost::json::serialize(document);
      });
    }
    respond(make_json_response(std::move(state)));
  });
}

void handle_metrics(const ApiRequest& request, HttpResponder respond) {
  if (!request.caller.mandatory_filter.empty()) {
    respond(
        make_error_response({ErrorCode::kForbidden, "an API key with a filter may not read the metrics"}));
    return;
  }
  respond({.body = format_metrics(), .content_type = "text/plain; version=0.0.4"});
}

void handle_liveness(const ApiRequest& /*request*/, HttpResponder respond) {
  respond({.body = R"({"status":"alive"})"});
}

void handle_readiness(const GatewayContext& context, const ControlClient& control_client,
                      const AccessControl& access_control, const ApiRequest& /*request*/,
                      HttpResponder respond) {
  if (const Status status = control_client.check_cluster(); !status) {
    respond(make_error_response(status.error()));
    return;
  }
  respond(make_json_response(context.topology_source.get_topology().and_then(
      [&](const TopologyPointer& topology) -> Result<std::string> {
        const proto::ClusterSettings& settings = topology->view->settings;
        const SpaceId write_space = settings.is_target_published()
                                        ? SpaceId{settings.spaces().target().space()}
                                        : topology->search_space;
        for (const SpaceId space : {topology->search_space, write_space}) {
          if (!context.drift.is_ready(space)) {
            return make_error(ErrorCode::kUnavailable, "the model of space {} is not loaded yet",
                              format_space_id(space));
          }
        }
        return access_control.check_readiness().map([] { return std::string(R"({"status":"ready"})"); });
      })));
}

}  // namespace

void add_status_routes(Router& router, const GatewayContext& context, ControlClient& control_client,
                       const AccessControl& access_control) {
  router.add_route({"GET", "/v1/cluster", Role::kRead,
                    std::bind_front(handle_cluster_state, std::cref(context), std::ref(control_client))});
  router.add_route({"GET", "/metrics", Role::kRead, handle_metrics});
  const auto add_probe = [&](const char* method, const char* path, const ApiHandler& handler) {
    router.add_route({.method = method,
                      .path = path,
                      .role = Role::kNone,
                      .handler = handler,
                      .priority = RoutePriority::kLatencyCritical});
  };
  add_probe("GET", "/healthz", handle_liveness);
  const ApiHandler check_readiness = std::bind_front(handle_readiness, std::cref(context),
                                                     std::cref(control_client), std::cref(access_control));
  add_probe("GET", "/readyz", check_readiness);
  // HAProxy's checks use this method unless told otherwise, and by default the path "/".
  for (const char* path : {"/", "/readyz"}) {
    add_probe("OPTIONS", path, check_readiness);
  }
}

}  // namespace driftless
