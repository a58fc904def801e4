#include <CLI/CLI.hpp>

#include "cli/client_options.h"
#include "cli/commands.h"
#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;

std::string format_replica(const json::object& replica) {
  return fmt::format("{}{} {}", make_printable(replica.at("node").as_string()),
                     replica.at("primary").as_bool() ? "*" : "", replica.at("state").as_string().c_str());
}

void print_state(const json::object& state) {
  fmt::print("space         {}\n", state.at("space").as_string().c_str());
  if (const json::string* target_space = state.at("target_space").if_string()) {
    fmt::print("target space  {}\n", target_space->c_str());
  }
  fmt::print("passages      {}\ndrift alarms  {}\n\nshard  replicas (* is the primary)\n",
             state.at("passage_count").as_int64(), state.at("drift_alarm_count").as_int64());
  for (const json::value& shard : state.at("shards").as_array()) {
    std::string line = fmt::format("{:>5}", shard.at("shard").as_int64());
    for (const json::value& replica : shard.at("replicas").as_array()) {
      line += fmt::format("  {:<22}", format_replica(replica.as_object()));
    }
    fmt::print("{}\n", line.erase(line.find_last_not_of(' ') + 1));
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("status", "Print the state of every replica");
  const CLI::Option* json_flag = command->add_flag("--json")->description("Print the response as JSON");
  set_client_callback(*command, [json_flag](GatewayClient& client) {
    const HttpRequest request{.target = "/v1/cluster"};
    if (*json_flag) {
      return client.send(request).map(
          [](const HttpResponse& response) { fmt::print("{}\n", response.body); });
    }
    return client.request_json(request).map(print_state);
  });
}

}  // namespace driftless
