// `driftless space ...` and `driftless nodes ...`.
#include <CLI/CLI.hpp>
#include <thread>

#include "cli/client_options.h"
#include "cli/commands.h"
#include "cli/progress_bar.h"
#include "common/file.h"
#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

constexpr Duration kPollInterval = 200ms;
// Longer than a change of the active controller takes.
constexpr Duration kCommandRetryTimeout = 15s;
// A wait outlasts the restart of a gateway, or of the controllers.
constexpr Duration kStateRetryTimeout = 5min;

// Repeats the call while the gateway or the controller is unavailable.
template <typename Call>
Result<json::object> retry_while_unavailable(Duration timeout, Call call) {
  const TimePoint deadline = Clock::now() + timeout;
  while (true) {
    Result<json::object> reply = call();
    if (reply ||
        (reply.error().code != ErrorCode::kUnavailable && reply.error().code != ErrorCode::kTimeout) ||
        Clock::now() > deadline) {
      return reply;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Result<json::object> send_command(GatewayClient& client, const HttpRequest& request) {
  return retry_while_unavailable(kCommandRetryTimeout, [&] { return client.request_json(request); });
}

// Polls the active controller's state until is_done returns true or an error.
Status wait_for_state(GatewayClient& client,
                      const std::function<Result<bool>(const json::object&)>& is_done) {
  const auto fetch_state = [&]() -> Result<json::object> {
    auto state = client.request_json({.target = "/v1/cluster"});
    if (state && state->at("active_controller").is_null()) {
      return make_error(ErrorCode::kUnavailable, "no controller is active");
    }
    return state;
  };
  while (true) {
    const Result<bool> result = retry_while_unavailable(kStateRetryTimeout, fetch_state).and_then(is_done);
    DRIFTLESS_RETURN_IF_ERROR(result);
    if (*result) {
      return {};
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Status wait_for_upgrade(GatewayClient& client, const json::value& target) {
  ProgressBar progress("replicas ready");
  const Status status = wait_for_state(client, [&](const json::object& state) -> Result<bool> {
    if (state.at("target_space") == target) {
      const json::value& upgrade = state.at("upgrade");
      progress.update(upgrade.at("ready_replica_count").to_number<uint64_t>(),
                      upgrade.at("progress").to_number<double>());
      return false;
    }
    if (state.at("space") != target) {
      return make_error(ErrorCode::kConflict, "the upgrade to space {} was aborted",
                        target.as_string().c_str());
    }
    return state.at("previous_space").is_null();
  });
  progress.clear();
  return status.map([&] { fmt::print("The active space is {}\n", target.as_string().c_str()); });
}

Status upgrade_space(GatewayClient& client, const std::filesystem::path& model_path, bool should_wait) {
  const auto reply = read_file(model_path).and_then([&](std::string bundle) {
    return send_command(client, {.method = "POST", .target = "/v1/space/upgrade", .body = std::move(bundle)});
  });
  DRIFTLESS_RETURN_IF_ERROR(reply);
  const json::value& target = reply->at("target_space");
  if (target.is_null()) {
    fmt::print("The active space is already {}\n", reply->at("space").as_string().c_str());
    return {};
  }
  fmt::print("Upgrading from space {} to {}\n", reply->at("space").as_string().c_str(),
             target.as_string().c_str());
  std::fflush(stdout);
  return should_wait ? wait_for_upgrade(client, target) : Status();
}

Status wait_for_drain(GatewayClient& client, const std::string& name) {
  ProgressBar progress("replicas moved");
  uint64_t initial_count = 0;
  const Status status = wait_for_state(client, [&](const json::object& state) -> Result<bool> {
    const json::array& nodes = state.at("nodes").as_array();
    const auto* node = std::ranges::find_if(
        nodes, [&](const json::value& entry) { return entry.at("name").as_string() == name; });
    if (node == nodes.end() || !node->at("draining").as_bool()) {
      return make_error(ErrorCode::kConflict, "the drain of {} was cancelled", name);
    }
    const auto count = node->at("replica_count").to_number<uint64_t>();
    initial_count = std::max({initial_count, count, uint64_t{1}});
    progress.update(initial_count - count,
                    1 - static_cast<double>(count) / static_cast<double>(initial_count));
    return count == 0;
  });
  progress.clear();
  return status.map([&] { fmt::print("{} hosts no replica, and can be stopped\n", name); });
}

// Adds a subcommand that sends one request about the named node, and prints the outcome.
CLI::App& add_node_subcommand(CLI::App& parent, const std::string& command_name, const std::string& help,
                              const HttpRequest& request_prefix, const std::string& outcome) {
  CLI::App& command = *parent.add_subcommand(command_name, help);
  const CLI::Option* name_option = command.add_option("name", "Name of the node")->required();
  set_client_callback(
      command, [&command, name_option, request_prefix, outcome](GatewayClient& client) -> Status {
        const auto name = name_option->as<std::string>();
        DRIFTLESS_RETURN_IF_ERROR(send_command(
            client,
            {.method = request_prefix.method, .target = request_prefix.target + encode_percent(name)}));
        fmt::print("{} {}\n", name, outcome);
        std::fflush(stdout);
        const CLI::Option* wait_flag = command.get_option_no_throw("--wait");
        return wait_flag != nullptr && *wait_flag ? wait_for_drain(client, name) : Status();
      });
  return command;
}

}  // namespace

void add_space_commands(CLI::App& app) {
  CLI::App& space = *app.add_subcommand("space", "Change the model of a running cluster");
  space.require_subcommand(1);

  CLI::App& upgrade =
      *space.add_subcommand("upgrade", "Build a new model's space, and then switch queries to it");
  const auto model_path = std::make_shared<std::filesystem::path>();
  upgrade.add_option("--model", *model_path, "The new model bundle")->required();
  const CLI::Option* wait_flag =
      upgrade.add_flag("--wait")->description("Return when the old space is retired");
  set_client_callback(upgrade, [model_path, wait_flag](GatewayClient& client) {
    return upgrade_space(client, *model_path, wait_flag->count() > 0);
  });

  CLI::App& abort = *space.add_subcommand("abort", "Abandon an upgrade that has not switched yet");
  set_client_callback(abort, [](GatewayClient& client) {
    return send_command(client, {.method = "DELETE", .target = "/v1/space/upgrade"})
        .map([](const json::object& reply) {
          fmt::print("The upgrade is aborted. The active space is {}\n",
                     reply.at("space").as_string().c_str());
        });
  });
}

void add_nodes_commands(CLI::App& app) {
  CLI::App& nodes = *app.add_subcommand("nodes", "Take nodes out of a running cluster");
  nodes.require_subcommand(1);
  add_node_subcommand(nodes, "drain", "Move all replicas off a node", {"PUT", "/v1/drains/"}, "is draining")
      .add_flag("--wait")
      ->description("Return when the node hosts no replica");
  add_node_subcommand(nodes, "undrain", "Let a node host replicas again", {"DELETE", "/v1/drains/"},
                      "is no longer draining");
  add_node_subcommand(nodes, "remove", "Forget a drained and stopped node", {"DELETE", "/v1/nodes/"},
                      "is removed");
}

}  // namespace driftless
