// Serves RPC methods on one TCP address.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "common/concurrency/event_loop.h"
#include "rpc/credentials.h"
#include "rpc/message.h"

namespace driftless {

// Sends the reply. Call it at most once, from any thread.
template <typename Response>
using Responder = Callback<void(Result<Response>)>;

class RpcConnection;

// Sends a reply in several messages, which arrive in the order of the calls. Thread-safe.
class ReplyStream {
 public:
  ReplyStream(EventLoop& loop, std::weak_ptr<RpcConnection> connection, uint64_t call_id)
      : loop_(&loop), connection_(std::move(connection)), call_id_(call_id) {}

  void send_part(std::string payload) const { send_reply(std::move(payload), true); }
  // Call it once, after all parts.
  void finish(Result<std::string> payload) const { send_reply(std::move(payload), false); }

 private:
  void send_reply(Result<std::string> reply, bool is_partial) const;

  EventLoop* loop_;
  std::weak_ptr<RpcConnection> connection_;
  uint64_t call_id_;
};

// Handlers run on the loop's thread, in arrival order per connection, and must not block.
// They get only requests from members of this process's cluster. Register all handlers before listen().
class RpcServer {
 public:
  // It refuses the calls that are addressed to another name than process_name, unless that is empty.
  explicit RpcServer(EventLoop& loop, RpcCredentials credentials = {}, std::string process_name = {});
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

  template <typename Request>
  void register_streamed(Callback<void(const Request&, const ReplyStream&)> handler) {
    register_handler(
        get_method_id<Request>(),
        [handler = std::move(handler)](std::string_view payload, const ReplyStream& stream) mutable {
          if (const auto request = parse_message<Request>(payload)) {
            handler(*request, stream);
          } else {
            stream.finish(tl::unexpected(request.error()));
          }
        });
  }

  // Registers the receiver of RpcClient::send.
  template <typename Request>
  void register_notification(Callback<void(Request)> handler) {
    register_serialized(
        get_method_id<Request>(),
        [handler = std::move(handler)](std::string_view payload, Responder<std::string> respond) mutable {
          if (auto request = parse_message<Request>(payload)) {
            handler(std::move(*request));
          } else {
            respond(tl::unexpected(request.error()));
          }
        });
  }

  // The payload is valid during the handler's call.
  void register_serialized(MethodId method, Callback<void(std::string_view, Responder<std::string>)> handler);

  // Serves the method also while the caller or this process has not joined a cluster. Its requests do not
  // raise the cluster version of this process, because a copy of the cluster may send them.
  template <typename Request>
  void allow_without_membership() {
    allow_without_membership(get_method_id<Request>());
  }

  // Binds "host:port" and returns the bound address. Port 0 selects a free port.
  [[nodiscard]] Result<std::string> listen(const std::string& address);

 private:
  void allow_without_membership(MethodId method);
  void register_handler(MethodId method, Callback<void(std::string_view, ReplyStream)> handler);

  class Dispatcher;
  std::shared_ptr<Dispatcher> dispatcher_;
};

}  // namespace driftless
