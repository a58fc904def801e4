#include <CLI/CLI.hpp>

#include "cli/client/controller_requests.h"
#include "cli/client/progress_bar.h"
#include "cli/commands.h"
#include "cli/standard_streams.h"
#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;

const json::value* find_node(const json::object& state, const std::string& name,
                             const char* role_list = "nodes") {
  const json::array& nodes = state.at(role_list).as_array();
  const auto* node = std::ranges::find_if(
      nodes, [&](const json::value& entry) { return entry.at("name").as_string() == name; });
  return node == nodes.end() ? nullptr : node;
}

Status check_nodes_exist(GatewayClient& client, const std::vector<std::string>& names) {
  return wait_for_state(client, [&](const json::object& state) -> Result<bool> {
    for (const std::string& name : names) {
      if (find_node(state, name) == nullptr && find_node(state, name, "gateways") == nullptr &&
          find_node(state, name, "controllers") == nullptr) {
        return make_error(ErrorCode::kNotFound, "no node has the name \"{}\"", name);
      }
    }
    return true;
  });
}

Status wait_for_drain(GatewayClient& client, const std::string& name) {
  ProgressBar progress("replicas moved");
  uint64_t initial_count = 0;
  std::string printed_reason;
  const Status status = wait_for_state(client, [&](const json::object& state) -> Result<bool> {
    const json::value* node = find_node(state, name);
    if (node == nullptr || !node->at("draining").as_bool()) {
      return make_error(ErrorCode::kConflict, "the drain of {} was cancelled", name);
    }
    if (const json::value* reason = node->as_object().if_contains("blocked_reason");
        reason != nullptr && reason->as_string() != printed_reason) {
      printed_reason = reason->as_string().c_str();
      progress.clear();
      print_diagnostic("the drain is blocked: {}\n", printed_reason);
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
        return wait_flag != nullptr && wait_flag->as<bool>() ? wait_for_drain(client, name) : Status();
      });
  return command;
}

void add_remove_subcommand(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "remove", "Forget nodes that are drained and stopped, or lost, and stopped gateways or controllers");
  const auto names = std::make_shared<std::vector<std::string>>();
  command.add_option("name", *names, "Names of the processes")->required();
  const CLI::Option* lost_flag = command.add_flag("--lost")->description(
      "Declare that their disks are gone for good: no shard waits for them, and their replicas are rebuilt");
  set_client_callback(command, [names, lost_flag](GatewayClient& client) -> Status {
    // A removal cannot be undone, so a stray argument must fail before the first one.
    if (names->size() > 1) {
      DRIFTLESS_RETURN_IF_ERROR(check_nodes_exist(client, *names));
    }
    for (const std::string& name : *names) {
      const std::string target =
          "/v1/nodes/" + encode_percent(name) + (lost_flag->as<bool>() ? "?lost=true" : "");
      DRIFTLESS_RETURN_IF_ERROR(send_command(client, {.method = "DELETE", .target = target}));
      fmt::print(
          "{} is {}\n", name,
          lost_flag->as<bool>() ? "declared lost, and is removed once its replicas are rebuilt" : "removed");
    }
    return {};
  });
}

}  // namespace

void add_nodes_commands(CLI::App& app) {
  CLI::App& nodes = *app.add_subcommand("nodes", "Take nodes out of a running cluster");
  nodes.require_subcommand(1);
  add_node_subcommand(nodes, "drain", "Move all replicas off a node", {"PUT", "/v1/drains/"}, "is draining")
      .add_flag("--wait")
      ->description("Return when the node hosts no replica");
  add_node_subcommand(nodes, "undrain", "Let a node host replicas again", {"DELETE", "/v1/drains/"},
                      "is no longer draining");
  add_remove_subcommand(nodes);
}

}  // namespace driftless
