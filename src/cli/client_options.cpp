#include "cli/client_options.h"

#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "common/json.h"

namespace driftless {

void add_client_options(CLI::App& command, ClientOptions& options) {
  command.add_option("--url", options.url, "URL of a gateway")
      ->envname("DRIFTLESS_URL")
      ->capture_default_str();
  add_credential_options(command, options);
}

void add_credential_options(CLI::App& /*command*/, ClientOptions& /*options*/) {}

Result<ClientCredentials> load_credentials(const ClientOptions& /*options*/) {
  return ClientCredentials{};
}

Result<std::unique_ptr<GatewayClient>> GatewayClient::create(const ClientOptions& options) {
  auto credentials = load_credentials(options);
  DRIFTLESS_RETURN_IF_ERROR(credentials);
  auto client = std::make_unique<GatewayClient>();
  auto http_client = HttpClient::create(client->loop_, options.url, credentials->tls, credentials->headers);
  DRIFTLESS_RETURN_IF_ERROR(http_client);
  client->http_client_ = std::move(*http_client);
  return client;
}

GatewayClient::~GatewayClient() {
  loop_.stop();
}

Result<HttpResponse> GatewayClient::send(HttpRequest request, Duration timeout) {
  auto response = http_client_->send_blocking(std::move(request), timeout);
  if (response && response->status >= 400) {
    return tl::unexpected(parse_error_response(*response));
  }
  return response;
}

Result<boost::json::object> GatewayClient::request_json(HttpRequest request, Duration timeout) {
  const auto response = send(std::move(request), timeout);
  DRIFTLESS_RETURN_IF_ERROR(response);
  auto body = parse_json(response->body);
  if (!body || !body->is_object()) {
    return make_error(ErrorCode::kInternal, "expected a JSON object from the gateway, got \"{}\"",
                      abbreviate_text(response->body, 80));
  }
  return std::move(body->get_object());
}

void set_client_callback(CLI::App& command, std::function<Status(GatewayClient&)> run) {
  auto options = std::make_shared<ClientOptions>();
  add_client_options(command, *options);
  command.callback([options, run = std::move(run)] {
    exit_on_error(GatewayClient::create(*options).and_then([&](const auto& client) { return run(*client); }));
  });
}

}  // namespace driftless
