// The flags and the life cycle that nodes, gateways and controllers share.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"
#include "http/server.h"
#include "rpc/transport_security.h"
#include "security/certificate_monitor.h"

namespace CLI {
class App;
}

namespace driftless {

struct ServerOptions {
  std::string name;                      // --name: unique in the cluster, and constant across restarts.
  std::string zone;                      // --zone: empty means none.
  std::string listen_address;            // --listen: RPC, except on a gateway, where it is HTTP.
  std::string advertised_address;        // --advertise: the RPC address for peers. Empty means the bound one.
  std::string metrics_address;           // --metrics-listen: empty means no separate metrics endpoint.
  std::filesystem::path data_directory;  // --data-directory
  std::filesystem::path model_path;      // --model: seeds the model store. May be empty.
  // --controllers: comma-separated RPC addresses. Not a flag of the controller itself.
  std::vector<std::string> controller_addresses;
  std::filesystem::path tls_directory;  // --tls-directory: empty means plain TCP.
  bool is_insecure = false;             // --insecure
  bool uses_plain_http = false;         // --plain-http
  // Set by prepare_server. Pass it to every RPC and HTTP client and server.
  TlsContextPointer tls;
  CertificateMonitor certificates;
};

// Registers every flag above except --controllers. options must outlive command.
void add_server_options(CLI::App& command, ServerOptions& options);

// Registers the same, and --controllers. For nodes and gateways.
void add_member_options(CLI::App& command, ServerOptions& options);

// Call first, before any thread starts. Blocks the termination signals, configures logging, loads the
// certificates, and creates the data directory, closes it to other users, and locks it until the process
// exits.
[[nodiscard]] Status prepare_server(ServerOptions& options);

// Refuses a name of a process or zone that is empty, too long, or unfit for etcd keys and URL paths.
[[nodiscard]] Status check_name(std::string_view flag, const std::string& name);

// Refuses an address beyond loopback, unless the options have TLS or --insecure.
[[nodiscard]] Status check_exposure(const ServerOptions& options, std::string_view flag,
                                    const std::string& address);

// Refuses an HTTP address beyond loopback if the options have --plain-http.
[[nodiscard]] Status check_http_exposure(const ServerOptions& options, std::string_view flag,
                                         const std::string& address);

// Serves /metrics and /healthz on options.metrics_address, if set, and returns when SIGINT or SIGTERM
// arrives. If readiness_handler is set, it serves /readyz there.
[[nodiscard]] Status serve_until_terminated(const ServerOptions& options,
                                            const HttpHandler& readiness_handler = nullptr);

}  // namespace driftless
