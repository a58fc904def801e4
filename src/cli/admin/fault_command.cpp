#include <CLI/CLI.hpp>

#include "cli/client/client_options.h"
#include "cli/commands.h"
#include "common/json.h"

namespace driftless {
namespace {

// Re-embedding the stored vectors of a large shard takes minutes.
constexpr auto kFaultTimeout = std::chrono::hours(1);

// Registers a flag whose value, if given, becomes the field of the request. The gateway validates it.
template <typename Value>
CLI::Option* add_field_option(CLI::App& command, boost::json::object& request, const std::string& flag,
                              const char* field, const std::string& description) {
  return command.add_option_function<Value>(
      flag, [&request, field](const Value& value) { request[field] = boost::json::value_from(value); },
      description);
}

}  // namespace

void add_fault_command(CLI::App& app) {
  auto request = std::make_shared<boost::json::object>();
  CLI::App& command =
      *app.add_subcommand("fault", "Inject a drift; needs --enable-fault-injection on the cluster");
  add_field_option<std::string>(command, *request, "kind,--kind", "kind",
                                "weights, rare_token, tokenizer, normalization, scale, projection, "
                                "partial_upgrade, jitter, cells or terms; required, as kind or as --kind")
      ->required()
      ->option_text("TEXT");  // The default text would mark both spellings as required.
  add_field_option<int64_t>(command, *request, "--shard", "shard", "Target shard");
  add_field_option<int64_t>(command, *request, "--replica", "replica", "Index of one replica of the shard");
  add_field_option<std::string>(command, *request, "--gateway", "gateway",
                                "Target gateway, instead of a shard");
  add_field_option<double>(command, *request, "--magnitude", "magnitude", "Size of the drift");
  add_field_option<uint64_t>(command, *request, "--seed", "seed", "Seed of the noise");
  add_field_option<double>(command, *request, "--stored-fraction,--stored_fraction", "stored_fraction",
                           "Share of the stored vectors to re-embed with the drifted embedder");
  command.add_flag_callback(
      "--perturb-stored", [request] { (*request)["perturb_stored"] = true; },
      "Change one coordinate of those vectors instead, which is much faster");
  add_field_option<std::string>(command, *request, "--variant", "variant",
                                "non_ascii, unicode_form or query_weights");
  add_field_option<std::vector<std::string>>(command, *request, "--tokens", "tokens",
                                             "Words of a rare_token fault")
      ->delimiter(',');
  set_client_callback(command, [request](GatewayClient& client) {
    return client.send({"POST", "/v1/faults", boost::json::serialize(*request)}, kFaultTimeout)
        .map([](const HttpResponse& response) { fmt::print("{}\n", response.body); });
  });
}

}  // namespace driftless
