// An HTTP/1.1 client for one server.
#pragma once

#include <memory>
#include <string>

#include "common/concurrency/event_loop.h"
#include "http/message.h"
#include "rpc/transport_security.h"

namespace driftless {

// Thread-safe. Each request in flight has its own connection, and idle connections are reused.
// With TLS, a request may wait for a connection, and notices its timeout only when it gets one.
// Nothing is retried. Any HTTP status is a response; only transport failures and timeouts are errors.
class HttpClient {
 public:
  // url is "http://host:port" or "https://host:port". default_headers go with every request.
  [[nodiscard]] static Result<std::unique_ptr<HttpClient>> create(EventLoop& loop, const std::string& url,
                                                                  TlsContextPointer tls = nullptr,
                                                                  HttpHeaders default_headers = {});
  ~HttpClient();

  // Runs on_response once, on the loop's thread. Before it, on_sending runs there once the request has a
  // connection.
  void send(HttpRequest request, Duration timeout, Callback<void(Result<HttpResponse>)> on_response,
            Callback<void()> on_sending = nullptr);

  // Blocks the caller, which must not be the loop's thread.
  [[nodiscard]] Result<HttpResponse> send_blocking(HttpRequest request, Duration timeout);

  // Blocks likewise, until `request` has been answered on each of connection_count new connections. From then
  // on, idle connections stay open for minutes, so that a burst needs no handshakes, and one more is opened
  // likewise whenever a request leaves none idle.
  void open_connections(const HttpRequest& request, size_t connection_count, Duration timeout);

  // Whether a request would now wait for a TLS handshake. Call it on the loop's thread.
  bool needs_handshake();

 private:
  struct Pool;
  explicit HttpClient(std::shared_ptr<Pool> pool);
  std::shared_ptr<Pool> pool_;
};

}  // namespace driftless
