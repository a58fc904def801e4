// Calls other processes over persistent, multiplexed connections.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "common/concurrency/blocking.h"
#include "common/concurrency/event_loop.h"
#include "rpc/credentials.h"
#include "rpc/message.h"

namespace driftless {

// Thread-safe. Keeps one connection per address (see peer_address.h), opened on first use and reopened after
// a failure. Requests to one address are sent in call order, and those of one loop iteration share a write.
// Nothing is retried. A failed connection gives kUnavailable, a peer of another cluster kClusterMismatch, a
// missed timeout kTimeout, and a full send queue kOverloaded. Use a separate client for bulk transfers, which
// would delay small requests.
class RpcClient {
 public:
  explicit RpcClient(EventLoop& loop, RpcCredentials credentials = {});
  ~RpcClient();

  // Runs on_reply once, on the loop's thread, and never before call returns to a caller on that thread.
  template <typename Response, typename Request>
  void call(const std::string& address, const Request& request, Duration timeout,
            Callback<void(Result<Response>)> on_reply) {
    call_serialized(address, get_method_id<Request>(), request.SerializeAsString(), timeout,
                    [on_reply = std::move(on_reply)](Result<std::string_view> payload) mutable {
                      on_reply(payload.and_then(parse_message<Response>));
                    });
  }

  // Blocks the caller, which must not be the loop's thread.
  template <typename Response, typename Request>
  [[nodiscard]] Result<Response> call_blocking(const std::string& address, const Request& request,
                                               Duration timeout) {
    return wait_for_result<Response>(timeout, [&](Callback<void(Result<Response>)> on_reply) {
      call<Response>(address, request, timeout, std::move(on_reply));
    });
  }

  // Sends a message that has no reply. It is dropped if it cannot be delivered.
  template <typename Request>
  void send(const std::string& address, const Request& request) {
    call_serialized(address, get_method_id<Request>(), request.SerializeAsString(), Duration::zero(),
                    nullptr);
  }

  // The payload passed to on_reply is valid during that call. A null on_reply asks for no reply.
  // Before it, on_part gets the parts of a streamed reply.
  void call_serialized(const std::string& address, MethodId method, std::string payload, Duration timeout,
                       Callback<void(Result<std::string_view>)> on_reply,
                       Callback<void(std::string_view)> on_part = nullptr);

 private:
  class Channels;
  std::shared_ptr<Channels> channels_;
};

}  // namespace driftless
