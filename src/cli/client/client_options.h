// The flags and the gateway connection that all client commands share.
#pragma once

#include <boost/json/object.hpp>
#include <functional>
#include <memory>
#include <string>
#include <thread>

#include "http/client.h"

namespace CLI {
class App;
}

namespace driftless {

// How a client authenticates, and how it verifies the gateway.
struct ClientCredentials {
  TlsContextPointer tls;
  HttpHeaders headers;
};

struct ClientOptions {
  std::string url = "http://127.0.0.1:7700";
  std::string api_key;
  std::filesystem::path authority_file;
  std::filesystem::path tls_directory;
};

// Registers --url and the credential flags. options must outlive command.
void add_client_options(CLI::App& command, ClientOptions& options);

// Registers the credential flags alone, for a command with its own --url.
void add_credential_options(CLI::App& command, ClientOptions& options);
[[nodiscard]] Result<ClientCredentials> load_credentials(const ClientOptions& options);

// A blocking, thread-safe client of one gateway.
class GatewayClient {
 public:
  static constexpr auto kDefaultTimeout = std::chrono::seconds(120);

  [[nodiscard]] static Result<std::unique_ptr<GatewayClient>> create(const ClientOptions& options);
  ~GatewayClient();

  // Returns the response, whatever its status.
  [[nodiscard]] Result<HttpResponse> send_unchecked(HttpRequest request, Duration timeout = kDefaultTimeout) {
    return http_client_->send_blocking(std::move(request), timeout);
  }
  // A status of 400 or more becomes the error that the response carries.
  [[nodiscard]] Result<HttpResponse> send(HttpRequest request, Duration timeout = kDefaultTimeout);
  // The same, for a response whose body is a JSON object.
  [[nodiscard]] Result<boost::json::object> request_json(HttpRequest request,
                                                         Duration timeout = kDefaultTimeout);
  // Like send, with retry_transient_errors. The request must be idempotent.
  [[nodiscard]] Result<HttpResponse> send_with_retries(const HttpRequest& request);

 private:
  EventLoop loop_{"client"};
  std::unique_ptr<HttpClient> http_client_;
};

// Repeats attempt with backoff, for up to a minute, while it fails by overload or with an unknown outcome.
// attempt returns a Result. The minute starts at the first failure, because TCP keepalive takes as long to
// detect a gateway's power loss.
template <typename Attempt>
[[nodiscard]] auto retry_transient_errors(const Attempt& attempt) {
  using namespace std::chrono_literals;
  TimePoint deadline = TimePoint::max();
  for (auto delay = 20ms;; delay = std::min(2 * delay, 1000ms)) {
    auto result = attempt();
    deadline = std::min(deadline, Clock::now() + 60s);
    const int http_status = result ? 200 : get_http_status(result.error().code);
    if ((http_status != 429 && http_status < 500) || Clock::now() > deadline) {
      return result;
    }
    std::this_thread::sleep_for(delay);
  }
}

struct WriteReply {
  Result<boost::json::object> body;
  bool has_unknown_outcome = false;  // A failed attempt may have changed passages.
};

// Sends a write with retry_transient_errors, under one new idempotency key. A transient error of one of its
// lines counts as a failed attempt.
[[nodiscard]] WriteReply send_write(GatewayClient& client, HttpRequest request,
                                    Duration timeout = GatewayClient::kDefaultTimeout);

// Asks once, so that a wrong URL fails at once.
[[nodiscard]] Result<uint32_t> fetch_shard_count(GatewayClient& client);

// Registers the client flags, and makes run the command's callback. An error exits with code 1.
void set_client_callback(CLI::App& command, std::function<Status(GatewayClient&)> run);

}  // namespace driftless
