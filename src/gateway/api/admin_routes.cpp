// The routes that the active controller answers: upgrades, splits, drains and the incident history.
#include "common/json.h"
#include "common/text.h"
#include "embedding/model/model_bundle.h"
#include "gateway/api/json_fields.h"
#include "gateway/api/query_parameters.h"
#include "gateway/api/routes.h"
#include "gateway/write/shard_write.h"
#include "membership/cluster_state.h"
#include "membership/control_client.h"
#include "proto/admin.pb.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr Duration kControllerTimeout = std::chrono::seconds(15);
constexpr uint32_t kDefaultIncidentLimit = 100;
constexpr uint32_t kMaxIncidentLimit = 5000;

// A controller that has stepped down is unavailable to the client.
Error translate_controller_error(Error error) {
  if (error.code == ErrorCode::kNotPrimary) {
    error.code = ErrorCode::kUnavailable;
  }
  return error;
}

template <typename Response, typename Request, typename Formatter>
void forward_request(ControlClient& control_client, const Request& request, Formatter format,
                     HttpResponder respond) {
  control_client.call_controller<Response>(
      request, kControllerTimeout, [format, respond = std::move(respond)](Result<Response> response) mutable {
        respond(
            make_json_response(response.map_error(translate_controller_error).map([&](const Response& reply) {
              return json::serialize(format(reply));
            })));
      });
}

// node is empty for a command on the model or on the shards. The ticket keeps a delayed command from changing
// a later state.
template <typename Request>
void forward_command(ControlClient& control_client, const ApiRequest& api_request, const std::string& node,
                     Request request, HttpResponder respond) {
  const auto format = [](const proto::CommandResponse& response) {
    if constexpr (std::is_same_v<Request, proto::FinalizeUpgradeRequest>) {
      return json::object{{"cluster_version", response.cluster_version()}};
    }
    return json::object{{"space", format_optional_space(response.spaces().active().space())},
                        {"target_space", format_optional_space(response.spaces().target().space())}};
  };
  proto::CommandTicketRequest ticket_request;
  ticket_request.set_node(node);
  control_client.call_controller<proto::CommandResponse>(
      ticket_request, kControllerTimeout,
      [&control_client, format, connection = make_client_connection(api_request),
       request = std::move(request),
       respond = std::move(respond)](Result<proto::CommandResponse> response) mutable {
        if (!response) {
          respond(make_error_response(translate_controller_error(response.error())));
          return;
        }
        // A ticket that was issued after the close may be newer than those of the client's later commands.
        if (has_client_left(connection)) {
          respond(make_error_response({ErrorCode::kUnavailable,
                                       "the command was not applied: the client has closed its connection"}));
          return;
        }
        *request.mutable_ticket() = response->ticket();
        forward_request<proto::CommandResponse>(control_client, request, format, std::move(respond));
      });
}

void handle_upgrade(ControlClient& control_client, ApiRequest request, HttpResponder respond) {
  if (request.http.body.size() > kMaxBundleBytes) {
    respond(
        make_json_response(make_error(ErrorCode::kTooLarge, "the model bundle has {} bytes: the limit is {}",
                                      request.http.body.size(), kMaxBundleBytes)));
    return;
  }
  proto::UpgradeRequest upgrade;
  upgrade.set_bundle(std::move(request.http.body));
  forward_command(control_client, request, "", std::move(upgrade), std::move(respond));
}

void handle_abort(ControlClient& control_client, const ApiRequest& request, HttpResponder respond) {
  forward_command(control_client, request, "", proto::UpgradeAbortRequest(), std::move(respond));
}

void handle_finalization(ControlClient& control_client, const ApiRequest& request, HttpResponder respond) {
  forward_command(control_client, request, "", proto::FinalizeUpgradeRequest(), std::move(respond));
}

Result<proto::SplitRequest> parse_split_request(const std::string& body) {
  const Result<json::value> value = parse_json(body);
  DRIFTLESS_RETURN_IF_ERROR(value);
  if (!value->is_object() || value->get_object().size() != 1 ||
      !value->get_object().contains("shard_count")) {
    return make_error(ErrorCode::kInvalidArgument, "the body is {}: expected an object with only shard_count",
                      abbreviate_json(*value));
  }
  return parse_integer_field("shard_count", value->at("shard_count"), 1, UINT32_MAX).map([](uint32_t count) {
    proto::SplitRequest request;
    request.set_target_shard_count(count);
    return request;
  });
}

void handle_split(ControlClient& control_client, const ApiRequest& request, HttpResponder respond) {
  if (Result<proto::SplitRequest> split = parse_split_request(request.http.body)) {
    forward_command(control_client, request, "", std::move(*split), std::move(respond));
  } else {
    respond(make_error_response(split.error()));
  }
}

void handle_drain(ControlClient& control_client, const ApiRequest& request, HttpResponder respond) {
  proto::DrainRequest drain;
  drain.set_node(make_printable(request.path_parameter));
  drain.set_is_draining(request.http.method == "PUT");
  forward_command(control_client, request, drain.node(), drain, std::move(respond));
}

Result<bool> parse_lost_parameter(const std::string& query_string) {
  Result<QueryParameters> parameters = parse_query_parameters(query_string, {"lost"});
  DRIFTLESS_RETURN_IF_ERROR(parameters);
  const std::string& text = parameters->try_emplace("lost", "false").first->second;
  if (text != "true" && text != "false") {
    return make_error(ErrorCode::kInvalidArgument, "lost is \"{}\": expected true or false",
                      abbreviate_text(text, 40));
  }
  return text == "true";
}

void handle_removal(ControlClient& control_client, const ApiRequest& request, HttpResponder respond) {
  const Result<bool> is_lost = parse_lost_parameter(request.query_string);
  if (!is_lost) {
    respond(make_error_response(is_lost.error()));
    return;
  }
  proto::NodeRemovalRequest removal;
  removal.set_is_lost(*is_lost);
  removal.set_node(make_printable(request.path_parameter));
  forward_command(control_client, request, removal.node(), removal, std::move(respond));
}

Result<proto::IncidentListRequest> parse_incident_query(const std::string& query_string,
                                                        const ClusterViewPointer& view) {
  if (!view) {
    return make_error(ErrorCode::kUnavailable, "the gateway has not reached a controller yet");
  }
  const Result<QueryParameters> parameters = parse_query_parameters(query_string, {"shard", "limit"});
  DRIFTLESS_RETURN_IF_ERROR(parameters);
  proto::IncidentListRequest request;
  request.set_limit(kDefaultIncidentLimit);
  for (const auto& [name, text] : *parameters) {
    if (name == "shard") {
      DRIFTLESS_RETURN_IF_ERROR(
          parse_integer_parameter(name, text, 0, view->shard_map.get_shard_id_limit() - 1)
              .map([&](uint32_t shard) { request.set_shard(shard); }));
    } else {
      DRIFTLESS_RETURN_IF_ERROR(
          parse_integer_parameter(name, text, 1, kMaxIncidentLimit).map([&](uint32_t limit) {
            request.set_limit(limit);
          }));
    }
  }
  return request;
}

// The counts and the detail concern passages that a restricted caller may not see, and the explanation quotes
// the model's vocabulary, which comes from them.
json::object format_incident(const proto::DriftIncident& incident, bool is_restricted) {
  const auto format_if = [](bool is_present, const auto& value) {
    return is_present ? json::value(value) : json::value();
  };
  return {{"id", incident.id()},
          {"process", incident.process()},
          {"shard", format_if(incident.has_shard(), incident.shard())},
          {"space", format_optional_space(incident.space())},
          {"measured_space", format_optional_space(incident.measured_space())},
          {"detector", incident.detector()},
          {"detail", format_if(!is_restricted, incident.detail())},
          {"detected_unix_ms", incident.detected_unix_ms()},
          {"repaired_unix_ms", format_if(incident.repaired_unix_ms() != 0, incident.repaired_unix_ms())},
          {"damaged_vector_count", format_if(!is_restricted, incident.damaged_vector_count())},
          {"reembedded_vector_count", format_if(!is_restricted, incident.reembedded_vector_count())},
          {"copied_vector_count", format_if(!is_restricted, incident.copied_vector_count())},
          {"explanation", format_if(!is_restricted, parse_json(incident.explanation()).value_or(nullptr))}};
}

void handle_incidents(ControlClient& control_client, const ApiRequest& request, HttpResponder respond) {
  const auto query = parse_incident_query(request.query_string, control_client.get_view());
  if (!query) {
    respond(make_error_response(query.error()));
    return;
  }
  const auto format = [is_restricted = !request.caller.mandatory_filter.empty()](
                          const proto::IncidentListResponse& response) {
    json::array incidents;
    for (const proto::DriftIncident& incident : response.incidents()) {
      incidents.push_back(format_incident(incident, is_restricted));
    }
    return json::object{{"incidents", std::move(incidents)}};
  };
  forward_request<proto::IncidentListResponse>(control_client, *query, format, std::move(respond));
}

}  // namespace

void add_admin_routes(Router& router, ControlClient& control_client) {
  const auto bind_client = [&](auto handler) { return std::bind_front(handler, std::ref(control_client)); };
  router.add_route(
      {"POST", "/v1/space/upgrade", Role::kAdmin, bind_client(handle_upgrade), kMaxRequestBodyBytes});
  router.add_route({"DELETE", "/v1/space/upgrade", Role::kAdmin, bind_client(handle_abort)});
  router.add_route({"POST", "/v1/cluster/finalize-upgrade", Role::kAdmin, bind_client(handle_finalization)});
  router.add_route({"POST", "/v1/shards/split", Role::kAdmin, bind_client(handle_split)});
  router.add_route({"PUT", "/v1/drains/{name}", Role::kAdmin, bind_client(handle_drain)});
  router.add_route({"DELETE", "/v1/drains/{name}", Role::kAdmin, bind_client(handle_drain)});
  router.add_route({.method = "DELETE",
                    .path = "/v1/nodes/{name}",
                    .role = Role::kAdmin,
                    .handler = bind_client(handle_removal),
                    .has_query_parameters = true});
  router.add_route({.method = "GET",
                    .path = "/v1/incidents",
                    .role = Role::kRead,
                    .handler = bind_client(handle_incidents),
                    .has_query_parameters = true});
}

}  // namespace driftless
