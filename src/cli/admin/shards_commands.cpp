#include <CLI/CLI.hpp>

#include "cli/client/controller_requests.h"
#include "cli/client/progress_bar.h"
#include "cli/commands.h"
#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;

Status wait_for_splits(GatewayClient& client, uint32_t target_count) {
  ProgressBar progress("shards split");
  std::optional<size_t> initial_count;
  size_t shard_count = 0;
  const Status status = wait_for_state(client, [&](const json::object& state) -> Result<bool> {
    shard_count = state.at("shards").as_array().size();
    initial_count = initial_count.value_or(shard_count);
    if (shard_count < target_count) {
      const size_t split_count = shard_count - *initial_count;
      progress.update(split_count,
                      static_cast<double>(split_count) / static_cast<double>(target_count - *initial_count));
    }
    if (state.at("split").is_null() && shard_count < target_count) {
      return make_error(
          ErrorCode::kConflict,
          "the splits have stopped at {} shards, because of a later command or a restore of etcd",
          shard_count);
    }
    return state.at("split").is_null();
  });
  progress.clear();
  return status.map([&] { fmt::print("the cluster has {} shards\n", shard_count); });
}

}  // namespace

void add_shards_commands(CLI::App& app) {
  CLI::App& shards = *app.add_subcommand("shards", "Change the number of shards of a running cluster");
  shards.require_subcommand(1);
  CLI::App& command =
      *shards.add_subcommand("split", "Split shards in two, while they serve searches and writes");
  const auto target_count = std::make_shared<uint32_t>();
  command
      .add_option("--to", *target_count,
                  "The number of shards afterwards. Twice the present one keeps them equally large")
      ->type_name("COUNT")
      ->required();
  const CLI::Option* wait_flag =
      command.add_flag("--wait")->description("Return when all splits have finished");
  set_client_callback(command, [target_count, wait_flag](GatewayClient& client) -> Status {
    DRIFTLESS_RETURN_IF_ERROR(
        send_command(client, {.method = "POST",
                              .target = "/v1/shards/split",
                              .body = format_json(json::object{{"shard_count", *target_count}})}));
    fmt::print("splitting to {} shards\n", *target_count);
    std::fflush(stdout);
    return wait_flag->as<bool>() ? wait_for_splits(client, *target_count) : Status();
  });
}

}  // namespace driftless
