#include <CLI/CLI.hpp>
#include <algorithm>

#include "cli/commands.h"
#include "cli/servers/server_options.h"
#include "gateway/gateway.h"

namespace driftless {
namespace {

struct GatewayArguments {
  ServerOptions server;
  std::string rpc_address;
  std::filesystem::path http_certificate_file;
  std::filesystem::path http_key_file;
  size_t loop_count = std::min<size_t>(get_core_count(), 4);
  size_t worker_count = std::min<size_t>(get_core_count(), 8);
  SearchOptions search;
  SampleOptions sample;
  OidcOptions oidc;
};

// Clients need no certificate. Returns null without TLS.
Result<TlsContextPointer> load_http_tls_context(const GatewayArguments& arguments) {
  if (arguments.server.tls_directory.empty() || arguments.server.uses_plain_http) {
    return nullptr;
  }
  TlsOptions options = make_member_tls_options(arguments.server.tls_directory);
  options.requires_peer_certificate = false;
  options.accepts_metrics_certificate = true;
  options.peer_label = "client";
  if (!arguments.http_certificate_file.empty()) {
    options.certificate_file = arguments.http_certificate_file;
    options.key_file = arguments.http_key_file;
  }
  return load_tls_context(options);
}

template <typename Target>
CLI::Option* add_milliseconds_option(CLI::App& command, const std::string& name, Target& target,
                                     const std::string& help) {
  const auto assign = [&target](double count) {
    target = std::chrono::duration_cast<Duration>(std::chrono::duration<double, std::milli>(count));
  };
  return command.add_option_function<double>(name, assign, help)->check(CLI::Range(0.0, 60000.0));
}

void add_search_options(CLI::App& command, SearchOptions& options) {
  add_milliseconds_option(command, "--batch-interval-ms,--tick-ms", options.batch_interval,
                          "Fixed least time between batches of searches (default: by --batch-delay-ms)");
  add_milliseconds_option(command, "--batch-delay-ms", options.delay_per_request,
                          "The next batch of searches waits this long for each unanswered request to a node")
      ->default_str("0.1");
  command
      .add_option("--max-spare-texts", options.max_spare_text_count,
                  "A search fetches its texts if the scans' replies would carry more than this many that "
                  "lose the merge")
      ->capture_default_str();
  command
      .add_option("--fan-out-threads", options.fan_out_thread_count,
                  "Further threads for the searches' calls to nodes")
      ->check(CLI::Range(0, 256))
      ->capture_default_str();
  command
      .add_option("--hedge-budget", options.hedge_budget_ratio,
                  "Hedged and retried work, as a fraction of all work")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  add_milliseconds_option(
      command, "--target-latency-ms", options.target_latency,
      "Under overload, refuse searches so that the others take less (default: twice the objective)");
  add_milliseconds_option(command, "--latency-objective-ms", options.objective.latency,
                          "The p99 from which the timers of a search are derived")
      ->check(CLI::Range(5.0, 60000.0))
      ->default_str(std::to_string(options.objective.latency / std::chrono::milliseconds(1)));
}

void add_sample_options(CLI::App& command, SampleOptions& options) {
  command
      .add_option("--sample-share", options.share,
                  "The share of all documents from which thresholds are guessed (default: 0.02 in a wide and "
                  "large cluster, and otherwise 0)")
      ->check(CLI::Range(0.0, 0.5));
  command
      .add_option_function<size_t>(
          "--sample-memory-mib", [&options](size_t count) { options.max_size_bytes = count << 20; },
          "The most memory for that sample (default: a quarter of the machine's or container's, or a "
          "third of what other processes leave if that is less)")
      ->check(CLI::Range(0, 1 << 24));
}

void add_oidc_options(CLI::App& command, OidcOptions& options) {
  CLI::Option* issuer = command.add_option("--oidc-issuer", options.rules.issuer,
                                           "URL of an OpenID Connect provider whose tokens are accepted");
  const auto add_option = [&](const std::string& name, auto& value, const std::string& help) {
    return command.add_option(name, value, help)->needs(issuer)->allow_extra_args(false);
  };
  const auto check_not_empty = [](const std::string& value) {
    return value.empty() ? "the value is empty" : "";
  };
  issuer->needs(add_option("--oidc-audience", options.rules.audience, "The `aud` that a token must have")
                    ->check(check_not_empty));
  add_option("--oidc-ca-file", options.ca_file,
             "Authority of the provider's certificate (default: the system's)")
      ->check(CLI::ExistingFile);
  add_option("--oidc-groups-claim", options.rules.groups_claim, "The claim that lists a user's groups")
      ->capture_default_str();
  add_option("--oidc-read-group", options.read_groups,
             "Group whose members may read; repeatable (default: every user)");
  add_option("--oidc-write-group", options.write_groups, "Group whose members may write; repeatable");
  add_option("--oidc-admin-group", options.admin_groups, "Group whose members may do everything; repeatable");
  add_option("--oidc-client-id", options.client_id,
             "The dashboard's client at the provider (default: the audience)");
  add_option("--oidc-scope", options.scope, "The scopes that the dashboard requests")->capture_default_str();
}

Status run_gateway(GatewayArguments& arguments) {
  ServerOptions& server = arguments.server;
  DRIFTLESS_RETURN_IF_ERROR(check_exposure(server, "--rpc-listen", arguments.rpc_address));
  DRIFTLESS_RETURN_IF_ERROR(check_http_exposure(server, "--listen", server.listen_address));
  DRIFTLESS_RETURN_IF_ERROR(arguments.oidc.rules.issuer.empty() && arguments.oidc.rules.audience.empty()
                                ? Status()
                                : check_provider_url(arguments.oidc.rules.issuer));
  DRIFTLESS_RETURN_IF_ERROR(prepare_server(server));
  const auto http_tls = load_http_tls_context(arguments);
  DRIFTLESS_RETURN_IF_ERROR(http_tls);
  if (!arguments.http_certificate_file.empty()) {
    server.certificates.add_certificate("http", arguments.http_certificate_file);
  }
  Gateway gateway({.name = server.name,
                   .zone = server.zone,
                   .http_address = server.listen_address,
                   .rpc_address = arguments.rpc_address,
                   .advertised_address = server.advertised_address,
                   .data_directory = server.data_directory,
                   .model_path = server.model_path,
                   .controller_addresses = server.controller_addresses,
                   .credentials = {.tls = server.tls},
                   .http_tls = *http_tls,
                   .loop_count = arguments.loop_count,
                   .worker_count = arguments.worker_count,
                   .search = arguments.search,
                   .sample = arguments.sample,
                   .oidc = arguments.oidc});
  DRIFTLESS_RETURN_IF_ERROR(gateway.start());
  return serve_until_terminated(server, std::bind_front(&Router::dispatch_request, &gateway.get_router()));
}

}  // namespace

void add_gateway_command(CLI::App& app) {
  const auto arguments = std::make_shared<GatewayArguments>();
  CLI::App& command = *app.add_subcommand("gateway", "Run a gateway, which serves the HTTP API on --listen");
  add_member_options(command, arguments->server);
  command
      .add_option("--rpc-listen", arguments->rpc_address, "HOST:PORT to bind for calls from other processes")
      ->required();
  CLI::Option* http_key =
      command.add_option("--http-key", arguments->http_key_file, "Key of --http-certificate");
  command
      .add_option("--http-certificate", arguments->http_certificate_file,
                  "Certificate chain for clients (default: the member certificate)")
      ->needs(http_key, "--tls-directory")
      ->excludes("--plain-http");
  command.add_option("--threads", arguments->loop_count, "Event loop threads")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  command.add_option("--worker-threads", arguments->worker_count, "Threads that parse and embed bulk writes")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  add_search_options(command, arguments->search);
  add_sample_options(command, arguments->sample);
  add_oidc_options(command, arguments->oidc);
  command.callback([arguments] { exit_on_error(run_gateway(*arguments)); });
}

}  // namespace driftless
