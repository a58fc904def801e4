// Serves RPC methods on one TCP address.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "common/event_loop.h"
#include "rpc/credentials.h"
#include "rpc/message.h"

namespace driftless {

// Sends the reply. Call it at most once, from any thread.
template <typename Response>
using Responder = Callback<void(Result<Response>)>;

// Handlers run on the loop's thread, in arrival order per connection, and must not block.
// They get only requests from members of this process's cluster. Register all handlers before listen().
class RpcServer {
 public:
  explicit RpcServer(EventLoop& loop, RpcCredentials credentials = {});
  ~RpcServer();

  template <typename Request, typename Response>
  void register_method(Callback<void(Request, Responder<Response>)> handler) {
    register_serialized(
        get_method_id<Request>(),
        [handler = std::move(handler)](std::string_view payload, Responder<std::string> respond) mutable {
          auto request = parse_message<Request>(payload);
          if (!request) {
            respond(tl::unexpected(request.error()));
            return;
          }
          handler(std::move(*request), [respond = std::move(respond)](Result<Response> response) mutable {
            respond(response.map([](const Response& message) { return message.SerializeAsString(); }));
          });
        });
  }

  // Registers the receiver of RpcClient::send.
  template <typename Request>
  void register_notification(Callback<void(Request)> handler) {
    register_serialized(
        get_method_id<Request>(),
        [handler = std::move(handler)](std::string_view payload, Responder<std::string>) mutable {
          if (auto request = parse_message<Request>(payload)) {
            handler(std::move(*request));
          }
        });
  }

  // The payload is valid during the handler's call.
  void register_serialized(MethodId method, Callback<void(std::string_view, Responder<std::string>)> handler);

  // Serves the method also while the caller or this process has not joined a cluster.
  template <typename Request>
  void allow_without_membership() {
    allow_without_membership(get_method_id<Request>());
  }

  // Binds "host:port" and returns the bound address. Port 0 selects a free port.
  [[nodiscard]] Result<std::string> listen(const std::string& address);

 private:
  void allow_without_membership(MethodId method);

  class Dispatcher;
  std::shared_ptr<Dispatcher> dispatcher_;
};

}  // namespace driftless
