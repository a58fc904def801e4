#include "cli/servers/server_options.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "cli/servers/directory_lock.h"
#include "cli/servers/log_sink.h"
#include "common/concurrency/event_loop.h"
#include "common/files/descriptor_table.h"
#include "common/metrics.h"
#include "http/server.h"
#include "membership/cluster_identity.h"
#include "rpc/stream.h"

namespace driftless {
namespace {

Task<HttpResponse> serve_metrics(HttpRequest request) {
  if (request.target == "/metrics") {
    co_return HttpResponse{.body = format_metrics(), .content_type = "text/plain; version=0.0.4"};
  }
  if (request.target == "/healthz") {
    co_return HttpResponse{.body = R"({"status":"ok"})"};
  }
  co_return make_error_response({ErrorCode::kNotFound, "this address serves only metrics and health checks"});
}

Status check_peer_address(std::string_view flag, const std::string& address) {
  if (address.find('/') != std::string::npos || !split_address(address)) {
    return make_error(ErrorCode::kInvalidArgument, "{} has \"{}\": expected HOST:PORT", flag, address);
  }
  return {};
}

// A mount point usually has mode 755. A volume that belongs to another user is accepted if only its group has
// access.
Status restrict_directory(const std::filesystem::path& directory) {
  namespace fs = std::filesystem;
  std::error_code error;
  fs::permissions(directory, fs::perms::group_all | fs::perms::others_all, fs::perm_options::remove, error);
  if (error && (fs::status(directory).permissions() & fs::perms::others_all) != fs::perms::none) {
    return make_error(ErrorCode::kIoError,
                      "other users can read --data-directory {}, and changing its mode to 700 fails: {}",
                      directory.string(), error.message());
  }
  return {};
}

}  // namespace

void add_server_options(CLI::App& command, ServerOptions& options) {
  command.add_option("--name", options.name, "Name that is unique in the cluster and kept across restarts")
      ->required();
  command.add_option("--zone", options.zone,
                     "Rack or availability zone whose processes may all fail together");
  command.add_option("--listen", options.listen_address, "HOST:PORT to bind")->required();
  command.add_option("--advertise", options.advertised_address,
                     "HOST:PORT at which other processes reach this one (default: the bound RPC address)");
  command.add_option("--metrics-listen", options.metrics_address, "HOST:PORT that serves GET /metrics");
  command.add_option("--data-directory", options.data_directory, "Directory for this process's files")
      ->required();
  CLI::Option* tls_directory =
      command.add_option("--tls-directory", options.tls_directory,
                         "Certificates from `driftless certificates create`; enables TLS and API keys");
  command
      .add_flag("--insecure", options.is_insecure,
                "Listen beyond loopback without TLS: anyone on the network can read and change all data")
      ->excludes(tls_directory);
  command
      .add_flag("--plain-http", options.uses_plain_http,
                "Use the certificates only between the processes, and serve HTTP on loopback without TLS")
      ->needs(tls_directory);
  command.add_option("--model", options.model_path, "Model bundle to start with");
}

void add_member_options(CLI::App& command, ServerOptions& options) {
  add_server_options(command, options);
  command.add_option("--controllers", options.controller_addresses, "HOST:PORT of each controller")
      ->delimiter(',')
      ->required();
}

Status check_name(std::string_view flag, const std::string& name) {
  constexpr size_t kMaxNameBytes = 128;
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("-_.").find(character) != std::string_view::npos;
  };
  if (name.empty() || name.size() > kMaxNameBytes || !std::ranges::all_of(name, is_allowed)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is \"{}\": expected 1 to {} ASCII letters, digits or -_.", flag, name,
                      kMaxNameBytes);
  }
  return {};
}

Status check_exposure(const ServerOptions& options, std::string_view flag, const std::string& address) {
  if (address.empty() || options.is_insecure || !options.tls_directory.empty()) {
    return {};
  }
  const auto parts = split_address(address);
  DRIFTLESS_RETURN_IF_ERROR(parts);
  if (!is_loopback_host(parts->host)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} {} is not a loopback address: pass --tls-directory, or --insecure on a trusted network", flag,
        address);
  }
  return {};
}

Status check_http_exposure(const ServerOptions& options, std::string_view flag, const std::string& address) {
  if (const auto parts = split_address(address);
      options.uses_plain_http && parts && !is_loopback_host(parts->host)) {
    return make_error(ErrorCode::kInvalidArgument, "--plain-http needs a loopback address, but {} is {}",
                      flag, address);
  }
  return {};
}

Status prepare_server(ServerOptions& options) {
  block_termination_signals();  // Before the first thread starts.
  reserve_file_descriptors();
  spdlog::default_logger()->sinks() = {create_log_sink()};
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%e %l %v");
  DRIFTLESS_RETURN_IF_ERROR(check_name("--name", options.name));
  DRIFTLESS_RETURN_IF_ERROR(options.zone.empty() ? Status() : check_name("--zone", options.zone));
  for (const std::string& address : options.controller_addresses) {
    DRIFTLESS_RETURN_IF_ERROR(check_peer_address("--controllers", address));
  }
  if (!options.advertised_address.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(check_peer_address("--advertise", options.advertised_address));
  }
  DRIFTLESS_RETURN_IF_ERROR(check_exposure(options, "--listen", options.listen_address));
  DRIFTLESS_RETURN_IF_ERROR(check_exposure(options, "--metrics-listen", options.metrics_address));
  DRIFTLESS_RETURN_IF_ERROR(check_http_exposure(options, "--metrics-listen", options.metrics_address));
  if (!options.tls_directory.empty()) {
    TlsOptions tls_options = make_member_tls_options(options.tls_directory);
    tls_options.peer_label = "member";
    auto tls = load_tls_context(tls_options);
    DRIFTLESS_RETURN_IF_ERROR(tls);
    options.tls = std::move(*tls);
    options.certificates.add_tls_directory(
        options.tls_directory, split_address(options.advertised_address).value_or(HostAndPort()).host);
  }

  // The timeout lets a predecessor that was just killed finish exiting.
  static const auto lock = DirectoryLock::acquire(options.data_directory, std::chrono::seconds(2));
  DRIFTLESS_RETURN_IF_ERROR(lock);
  DRIFTLESS_RETURN_IF_ERROR(read_stored_cluster_version(options.data_directory));
  return restrict_directory(options.data_directory);
}

Status serve_until_terminated(const ServerOptions& options, const HttpHandler& readiness_handler) {
  Result<TlsContextPointer> tls;
  if (!options.tls_directory.empty() && !options.uses_plain_http) {
    TlsOptions tls_options = make_member_tls_options(options.tls_directory);
    tls_options.accepts_metrics_certificate = true;
    tls_options.peer_label = "client";
    tls = load_tls_context(tls_options);
    DRIFTLESS_RETURN_IF_ERROR(tls);
  }
  EventLoop loop("metrics");
  options.certificates.log_expiry();
  loop.post_periodically(std::chrono::hours(1), [&options] { options.certificates.log_expiry(); });
  const auto dispatch_request = [&](HttpRequest request) {
    return readiness_handler && request.target == "/readyz" ? readiness_handler(std::move(request))
                                                            : serve_metrics(std::move(request));
  };
  HttpServer server({&loop}, dispatch_request, *tls);
  Status status;
  if (!options.metrics_address.empty()) {
    status = server.listen(options.metrics_address, HttpListenerKind::kMetrics)
                 .map([](const std::string& /*address*/) {});
  }
  if (status) {
    spdlog::info("{} is running", options.name);
    wait_for_termination_signal();
    spdlog::info("{} is stopping", options.name);
  }
  loop.stop();
  return status;
}

}  // namespace driftless
