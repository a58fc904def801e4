#include "cli/admin/space_commands.h"

#include <CLI/CLI.hpp>

#include "cli/client/controller_requests.h"
#include "cli/client/progress_bar.h"
#include "cli/commands.h"
#include "common/files/file.h"
#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;

Status wait_for_upgrade(GatewayClient& client, const json::value& target) {
  ProgressBar progress("replicas ready");
  const Status status = wait_for_state(client, [&](const json::object& state) -> Result<bool> {
    if (state.at("target_space") == target) {
      const json::value& upgrade = state.at("upgrade");
      progress.update(upgrade.at("ready_replica_count").to_number<uint64_t>(),
                      upgrade.at("progress").is_null() ? 0 : upgrade.at("progress").to_number<double>());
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

}  // namespace

Status upgrade_space(GatewayClient& client, std::string bundle_bytes, bool should_wait) {
  const auto reply = send_command(
      client, {.method = "POST", .target = "/v1/space/upgrade", .body = std::move(bundle_bytes)});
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
    return read_file(*model_path).and_then([&](std::string bundle_bytes) {
      return upgrade_space(client, std::move(bundle_bytes), wait_flag->as<bool>());
    });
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

}  // namespace driftless
