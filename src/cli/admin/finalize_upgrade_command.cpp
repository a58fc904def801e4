#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "cli/client/controller_requests.h"
#include "cli/commands.h"
#include "common/json.h"

namespace driftless {

void add_finalize_upgrade_command(CLI::App& cluster) {
  CLI::App& command = *cluster.add_subcommand(
      "finalize-upgrade",
      "End a rolling upgrade: enable the new release's formats, which prevents a rollback");
  set_client_callback(command, [](GatewayClient& client) {
    return send_command(client, {.method = "POST", .target = "/v1/cluster/finalize-upgrade"})
        .map([](const boost::json::object& response) {
          fmt::print("the cluster version is {}\n", response.at("cluster_version").as_int64());
        });
  });
}

}  // namespace driftless
