#include "cli/client/client_options.h"

#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "common/hash.h"
#include "common/json.h"

namespace driftless {
namespace {

// Returns response, or its first transient line error.
Result<boost::json::object> check_line_errors(boost::json::object response) {
  if (!response.contains("errors")) {
    return response;
  }
  for (const auto& error : response.at("errors").as_array()) {
    const int64_t status = error.at("status").as_int64();
    if (status == 429 || status >= 500) {
      return make_error(ErrorCode::kUnavailable, "{}", std::string_view(error.at("message").as_string()));
    }
  }
  return response;
}

}  // namespace

void add_client_options(CLI::App& command, ClientOptions& options) {
  command.add_option("--url", options.url, "URL of a gateway")
      ->envname("DRIFTLESS_URL")
      ->capture_default_str();
  add_credential_options(command, options);
}

void add_credential_options(CLI::App& command, ClientOptions& options) {
  CLI::Option* api_key = command
                             .add_option("--api-key", options.api_key,
                                         "API key; prefer the variable, since other users can see arguments")
                             ->envname("DRIFTLESS_API_KEY");
  CLI::Option* authority_file =
      command
          .add_option("--ca-file", options.authority_file,
                      "Authority of the gateway's certificate (default: the system's)")
          ->envname("DRIFTLESS_CA_FILE");
  command
      .add_option("--tls-directory", options.tls_directory,
                  "Act as admin with this member certificate, instead of an API key")
      ->trigger_on_parse()  // Before the variables are read.
      ->each([api_key, authority_file](const std::string& directory) {
        if (!directory.empty()) {
          api_key->envname("");
          authority_file->envname("");
        }
      });
}

Result<ClientCredentials> load_credentials(const ClientOptions& options) {
  TlsOptions tls_options =
      options.tls_directory.empty() ? TlsOptions() : make_member_tls_options(options.tls_directory);
  if (!options.authority_file.empty()) {
    tls_options.authority_file = options.authority_file;
  }
  ClientCredentials credentials;
  if (!options.api_key.empty()) {
    credentials.headers.emplace_back("Authorization", "Bearer " + options.api_key);
  }
  // Parsing the system's bundle of authorities would delay every command.
  if (tls_options.authority_file.empty() && !options.url.starts_with("https:")) {
    return credentials;
  }
  return load_tls_context(tls_options).map([&](TlsContextPointer tls) {
    credentials.tls = std::move(tls);
    return credentials;
  });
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
  if (response && response->status >= 300) {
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

Result<HttpResponse> GatewayClient::send_with_retries(const HttpRequest& request) {
  return retry_transient_errors([&] { return send(request); });
}

WriteReply send_write(GatewayClient& client, HttpRequest request, Duration timeout) {
  request.headers.emplace_back("Idempotency-Key", encode_hex(generate_random_bytes(16)));
  bool has_unknown_outcome = false;
  Result<boost::json::object> body = retry_transient_errors([&] {
    Result<boost::json::object> response = client.request_json(request, timeout).and_then(check_line_errors);
    has_unknown_outcome |= !response && get_http_status(response.error().code) >= 500;
    return response;
  });
  return {std::move(body), has_unknown_outcome};
}

Result<uint32_t> fetch_shard_count(GatewayClient& client) {
  const Result<boost::json::object> state = client.request_json({.target = "/v1/cluster"});
  DRIFTLESS_RETURN_IF_ERROR(state);
  const size_t shard_count = state->at("shards").as_array().size();
  if (shard_count == 0) {
    return make_error(ErrorCode::kUnavailable, "the cluster reports no shards yet");
  }
  return shard_count;
}

void set_client_callback(CLI::App& command, std::function<Status(GatewayClient&)> run) {
  auto options = std::make_shared<ClientOptions>();
  add_client_options(command, *options);
  command.callback([options, run = std::move(run)] {
    exit_on_error(GatewayClient::create(*options).and_then([&](const auto& client) { return run(*client); }));
  });
}

}  // namespace driftless
