// An HTTP/1.1 server with keep-alive and "Expect: 100-continue".
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/event_loop.h"
#include "http/message.h"
#include "rpc/transport_security.h"

namespace driftless {

// Sends the response. Call it once, from any thread.
using HttpResponder = Callback<void(HttpResponse)>;

// Runs on loops[loop_index], the loop that owns the connection, and must not block.
using HttpHandler = std::function<void(size_t loop_index, HttpRequest, HttpResponder)>;

// Spreads connections over the loops. Answers a body above kMaxRequestBodyBytes with 413 itself, and with
// 429 when the bodies of unanswered requests exceed its memory budget.
class HttpServer {
 public:
  HttpServer(std::vector<EventLoop*> loops, HttpHandler handler, TlsContextPointer tls = nullptr);
  ~HttpServer();

  // Binds "host:port" and returns the bound address. Port 0 selects a free port.
  [[nodiscard]] Result<std::string> listen(const std::string& address);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace driftless
