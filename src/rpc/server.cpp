#include "rpc/server.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "rpc/connection.h"

namespace driftless {
namespace {

// A peer that leaves this many reply bytes unread loses its connection.
constexpr size_t kMaxQueuedBytes = kMaxFramePayloadBytes;

void write_reply(RpcConnection& connection, uint64_t call_id, Result<std::string> reply, bool is_partial) {
  if (connection.get_queued_bytes() > kMaxQueuedBytes) {
    connection.close({ErrorCode::kOverloaded, "the peer does not read its replies"});
    return;
  }
  if (reply && reply->size() > kMaxFramePayloadBytes) {
    reply = make_error(ErrorCode::kInternal, "RPC reply has {} bytes, the limit is {}", reply->size(),
                       kMaxFramePayloadBytes);
  }
  connection.send(
      reply ? Frame{.call_id = call_id, .payload = *reply, .is_partial = is_partial}
            : Frame{.call_id = call_id, .error = reply.error().code, .payload = reply.error().message});
}

// Rate-limited, because the sender of a notification does not learn of the failure.
void log_refused_notification(const Error& error) {
  constexpr auto kLogInterval = std::chrono::seconds(5);
  static std::atomic<TimePoint> next_log_time;
  if (const TimePoint now = Clock::now(); now >= next_log_time.load()) {
    next_log_time = now + kLogInterval;
    spdlog::warn("refused an RPC notification: {}", error.message);
  }
}

}  // namespace

void ReplyStream::send_reply(Result<std::string> reply, bool is_partial) const {
  if (call_id_ == 0) {
    if (!reply) {
      log_refused_notification(reply.error());
    }
    return;
  }
  loop_->post(
      [weak_connection = connection_, call_id = call_id_, reply = std::move(reply), is_partial]() mutable {
        if (const auto connection = weak_connection.lock()) {
          write_reply(*connection, call_id, std::move(reply), is_partial);
        }
      });
}

class RpcServer::Dispatcher {
 public:
  Dispatcher(EventLoop& event_loop, RpcCredentials own_credentials, std::string own_name)
      : loop(event_loop), credentials(std::move(own_credentials)), name(std::move(own_name)) {}

  void dispatch_request(RpcConnection& connection, const Frame& request) {
    ReplyStream stream(loop, connection.weak_from_this(), request.call_id);
    if (!methods_without_membership.contains(request.method)) {
      if (request.sender_cluster != credentials.membership.get_tag()) {
        // A process that is still joining gets notifications, which are retransmitted.
        if (request.call_id != 0) {
          stream.finish(make_error(ErrorCode::kUnavailable, "the {} has not joined the cluster yet",
                                   request.sender_cluster == ClusterTag::kNone ? "caller" : "peer"));
        }
        return;
      }
      if (const Status status = request.sender_cluster == ClusterTag::kNone
                                    ? Status()
                                    : raise_cluster_version(request.cluster_version);
          !status) {
        stream.finish(make_error(ErrorCode::kUnavailable, "{}", status.error().message));
        return;
      }
    }
    const auto handler = handlers.find(request.method);
    if (handler == handlers.end()) {
      stream.finish(make_error(ErrorCode::kUnavailable, "this process has no RPC method {:08x}",
                               to_underlying(request.method)));
      return;
    }
    handler->second(request.payload, std::move(stream));
  }

  EventLoop& loop;
  const RpcCredentials credentials;
  const std::string name;
  absl::flat_hash_map<MethodId, Callback<void(std::string_view, ReplyStream)>> handlers;
  absl::flat_hash_set<MethodId> methods_without_membership;
  std::unique_ptr<Listener> listener;
};

RpcServer::RpcServer(EventLoop& loop, RpcCredentials credentials, std::string process_name)
    : dispatcher_(std::make_shared<Dispatcher>(loop, std::move(credentials), std::move(process_name))) {}

RpcServer::~RpcServer() = default;

void RpcServer::register_serialized(MethodId method,
                                    Callback<void(std::string_view, Responder<std::string>)> handler) {
  register_handler(method,
                   [handler = std::move(handler)](std::string_view payload, ReplyStream stream) mutable {
                     handler(payload, std::bind_front(&ReplyStream::finish, std::move(stream)));
                   });
}

void RpcServer::register_handler(MethodId method, Callback<void(std::string_view, ReplyStream)> handler) {
  DRIFTLESS_CHECK(!dispatcher_->listener);
  DRIFTLESS_CHECK(dispatcher_->handlers.emplace(method, std::move(handler)).second);
}

void RpcServer::allow_without_membership(MethodId method) {
  DRIFTLESS_CHECK(!dispatcher_->listener);
  dispatcher_->methods_without_membership.insert(method);
}

Result<std::string> RpcServer::listen(const std::string& address) {
  const auto accept = [&loop = dispatcher_->loop, membership = dispatcher_->credentials.membership,
                       name = dispatcher_->name,
                       weak_dispatcher = std::weak_ptr(dispatcher_)](size_t, std::unique_ptr<Stream> stream) {
    auto on_frame = [weak_dispatcher](RpcConnection& connection, const Frame& request) {
      if (const auto dispatcher = weak_dispatcher.lock()) {
        dispatcher->dispatch_request(connection, request);
      } else {
        connection.close({ErrorCode::kUnavailable, "server shut down"});
      }
    };
    const auto on_closed = [](const Error& reason) {
      if (is_peer_incompatible(reason)) {
        log_refused_connection("a caller", reason.message);
      }
    };
    std::make_shared<RpcConnection>(loop, membership, RpcConnection::Side::kServer, name, std::move(on_frame),
                                    on_closed)
        ->start(std::move(stream));
  };
  auto listener = Listener::create(address, {&dispatcher_->loop}, dispatcher_->credentials.tls, accept);
  DRIFTLESS_RETURN_IF_ERROR(listener);
  dispatcher_->listener = std::move(*listener);
  return dispatcher_->listener->get_address();
}

}  // namespace driftless
