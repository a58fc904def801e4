#include "cli/local_cluster/readiness.h"

#include <algorithm>

#include "common/json.h"
#include "http/client.h"
#include "proto/control.pb.h"

namespace driftless {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(2);

// The controller's pending_condition covers only the members that it considers alive. That leaves out an
// added node before its first heartbeat, and, in a new tenure, each gateway and controller that has not
// reported yet.
std::string check_members_have_joined(const Manifest& manifest, const boost::json::value& state) {
  for (const ProcessEntry& process : manifest.processes) {
    const auto is_live_member = [&](const boost::json::value& member) {
      return member.at("name").as_string() == process.name && member.at("alive").as_bool();
    };
    if (process.role != "etcd" &&
        std::ranges::none_of(state.at(process.role + "s").as_array(), is_live_member)) {
      return fmt::format("{} has not reached the active controller", process.name);
    }
  }
  return {};
}

}  // namespace

// The processes report unusable certificates themselves, when they exit.
ReadinessProbe::ReadinessProbe(const Manifest& manifest)
    : manifest_(manifest),
      tls_(!manifest.options.is_insecure
               ? load_tls_context(make_member_tls_options(manifest.options.get_tls_directory()))
                     .value_or(nullptr)
               : nullptr) {}

std::string ReadinessProbe::check_http(const ProcessEntry& process, const std::string& target) {
  const LocalClusterOptions& options = manifest_.options;
  const std::string url_prefix =
      process.role == "etcd" ? options.get_etcd_url_prefix() : options.get_url_prefix();
  const auto response =
      HttpClient::create(loop_, url_prefix + process.address, tls_).and_then([&](const auto& client) {
        return client->send_blocking({.target = target}, kProbeTimeout);
      });
  if (!response) {
    return fmt::format("{} does not answer: {}", process.name, response.error().message);
  }
  return response->status == 200
             ? ""
             : fmt::format("{} answers {} with {}", process.name, target, response->status);
}

std::string ReadinessProbe::check_process(const ProcessEntry& process) {
  if (process.role == "etcd") {
    return check_http(process, "/version");
  }
  if (process.role == "gateway") {
    return check_http(process, "/healthz");
  }
  // The metrics endpoint opens last.
  ProcessEntry metrics_endpoint{.name = process.name,
                                .address = fmt::format("127.0.0.1:{}", process.ports.at(1))};
  return check_http(metrics_endpoint, "/healthz");
}

std::string ReadinessProbe::check_cluster() {
  std::string gateway_condition;
  for (const ProcessEntry& process : manifest_.processes) {
    if (process.role == "gateway" && gateway_condition.empty()) {
      gateway_condition = check_http(process, "/readyz");
    }
  }
  std::string condition = "no controller is active";
  for (const std::string& address : manifest_.list_addresses("controller")) {
    const auto state =
        rpc_.call_blocking<proto::ClusterStateResponse>(address, proto::ClusterStateRequest(), kProbeTimeout);
    if (state) {
      condition = state->pending_condition().empty() ? gateway_condition : state->pending_condition();
      if (condition.empty()) {
        const boost::json::value cluster_state = parse_json(state->json()).value();
        condition = check_members_have_joined(manifest_, cluster_state);
        shard_count_ = cluster_state.at("shards").as_array().size();
      }
      break;
    }
  }
  for (auto process = manifest_.processes.begin(); condition.empty() && process != manifest_.processes.end();
       ++process) {
    condition = check_process(*process);
  }
  return condition;
}

}  // namespace driftless
