#include <CLI/CLI.hpp>
#include <set>
#include <thread>

#include "cli/client/client_options.h"
#include "cli/commands.h"
#include "common/elapsed_time.h"
#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr auto kPollInterval = std::chrono::milliseconds(500);

std::string describe_wait(const json::value& wait) {
  std::string shards;
  for (const json::value& shard : wait.at("shards").as_array()) {
    shards += fmt::format("{}{}", shards.empty() ? ", shard " : ",", shard.to_number<uint32_t>());
  }
  return make_printable(fmt::format("waiting for {}{}: {}", wait.at("node").as_string().c_str(), shards,
                                    wait.at("reason").as_string().c_str()));
}

void print_model_note(const json::object& erasure) {
  if (const json::value* has_words = erasure.if_contains("model_has_readable_words");
      has_words != nullptr && *has_words == true) {
    fmt::print(
        "The active model has format 1 or 2, and so still holds readable words of the text that it was "
        "fitted "
        "on,\nincluding erased text. To replace it on every process, fit a model without that text and run:\n"
        "  driftless model fit PASSAGE_FILE... --output new.model\n"
        "  driftless space upgrade --model new.model --wait\n"
        "  driftless erase --wait\n");
  }
}

Status run_erasure(GatewayClient& client, bool should_wait) {
  const TimePoint start = Clock::now();
  Result<json::object> erasure = client.request_json({.method = "POST", .target = "/v1/erasures"});
  DRIFTLESS_RETURN_IF_ERROR(erasure);
  const std::string target = fmt::format("/v1/erasures/{}", erasure->at("id").as_string().c_str());
  std::set<std::string> descriptions;
  while (!erasure->at("done").as_bool()) {
    const std::set<std::string> printed = std::exchange(descriptions, {});
    for (const json::value& wait : erasure->at("waiting_for").as_array()) {
      if (const std::string& description = *descriptions.insert(describe_wait(wait)).first;
          !printed.contains(description)) {
        fmt::print("{}\n", description);
      }
    }
    if (!should_wait) {
      fmt::print("The erasure continues on the reachable nodes. `erase --wait` confirms it.\n");
      print_model_note(*erasure);
      return {};
    }
    std::fflush(stdout);
    std::this_thread::sleep_for(kPollInterval);
    erasure = retry_transient_errors([&] { return client.request_json({.target = target}); });
    DRIFTLESS_RETURN_IF_ERROR(erasure);
  }
  fmt::print("Erased in {:.1f} s: no node holds what was deleted or replaced before this command\n",
             get_elapsed_seconds(start));
  print_model_note(*erasure);
  return {};
}

}  // namespace

void add_erase_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("erase", "Remove deleted and replaced passages from every node's files");
  const CLI::Option* wait_flag = command.add_flag("--wait")->description("Return when no file holds them");
  set_client_callback(
      command, [wait_flag](GatewayClient& client) { return run_erasure(client, wait_flag->as<bool>()); });
}

}  // namespace driftless
