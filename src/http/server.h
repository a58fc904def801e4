// An HTTP/1.1 server with keep-alive and "Expect: 100-continue".
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/concurrency/coroutine.h"
#include "http/message.h"
#include "rpc/transport_security.h"

namespace driftless {

class Listener;
class WorkQueue;

// Runs on the loop that owns the connection, and must not block.
using HttpHandler = std::function<Task<HttpResponse>(HttpRequest)>;

// Runs like the handler, but before a body is read. Returns the body's limit in bytes, or the refusal. If a
// small body has arrived with its head and needs no decoding, head has it, and the handler runs next.
using HttpHeadCheck = std::function<tl::expected<size_t, HttpResponse>(const HttpRequest& head)>;

// Runs instead of the handler for a request that the server or the head check has refused, and returns the
// response to send. head may be incomplete, and is valid only during the call.
using HttpRefusalHandler = std::function<Task<HttpResponse>(const HttpRequest& head, HttpResponse refusal)>;

// Selects a listener's share of the file descriptors. A process has at most one listener of each kind.
enum class HttpListenerKind { kApi, kMetrics };

// Spreads connections over the loops, in proportion to how often each is listed. It answers 413 itself for a
// body above its limit, which is at most kMaxRequestBodyBytes, and 429 when requests or responses exceed
// their memory budget. Large bodies wait for their turn. When a budget runs low, it closes the connections of
// stalled clients, and of slow ones beyond half of it. When descriptors do, it closes idle and stalled ones.
class HttpServer {
 public:
  // body_workers decompress bodies and join large ones. If it is null, the connection's loop does.
  HttpServer(std::vector<EventLoop*> loops, HttpHandler handler, TlsContextPointer tls = nullptr,
             HttpHeadCheck check_head = nullptr, WorkQueue* body_workers = nullptr,
             HttpRefusalHandler refusal_handler = nullptr);
  ~HttpServer();

  // Binds "host:port" and returns the bound address. Port 0 selects a free port.
  [[nodiscard]] Result<std::string> listen(const std::string& address,
                                           HttpListenerKind kind = HttpListenerKind::kApi);

 private:
  struct State;
  std::shared_ptr<State> state_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace driftless
