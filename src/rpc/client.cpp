#include "rpc/client.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <atomic>
#include <set>

#include "rpc/connection.h"
#include "rpc/peer_address.h"

namespace driftless {
namespace {

constexpr size_t kMaxQueuedRequestBytes = size_t{64} << 20;

using ReplyCallback = Callback<void(Result<std::string_view>)>;
using PartCallback = Callback<void(std::string_view)>;

}  // namespace

// Used on the loop's thread only, except for shut_down.
class RpcClient::Channels : public std::enable_shared_from_this<Channels> {
 public:
  Channels(EventLoop& loop, RpcCredentials credentials) : loop_(loop), credentials_(std::move(credentials)) {}

  EventLoop& get_loop() { return loop_; }

  void start_call(const std::string& address, MethodId method, std::string_view payload, TimePoint deadline,
                  ReplyCallback on_reply, PartCallback on_part) {
    if (is_shut_down_) {
      return;
    }
    Channel& channel = get_channel(address);
    if (auto status = check_capacity(channel, payload.size()); !status) {
      if (on_reply) {
        loop_.post([self = shared_from_this(), on_reply = std::move(on_reply), status]() mutable {
          self->deliver_reply(on_reply, tl::unexpected(status.error()));
        });
      }
      return;
    }
    const uint64_t call_id = on_reply ? ++last_call_id_ : 0;
    channel.connection->send({.method = method, .call_id = call_id, .payload = payload});
    if (on_reply) {
      calls_.emplace(call_id, Call{&channel, deadline, std::move(on_reply), std::move(on_part)});
      deadlines_.emplace(deadline, call_id);
      schedule_expiry();
    }
  }

  // Closes the connections and drops the callbacks of calls in progress.
  void shut_down() {
    is_shut_down_ = true;
    loop_.post([self = shared_from_this()] {
      while (!self->channels_.empty()) {
        self->channels_.begin()->second->connection->close({ErrorCode::kUnavailable, "client shut down"});
      }
    });
  }

 private:
  struct Channel {
    std::string address;
    std::shared_ptr<RpcConnection> connection;
  };

  struct Call {
    const Channel* channel;  // A channel fails its calls before it is destroyed.
    TimePoint deadline;
    ReplyCallback on_reply;
    PartCallback on_part;
  };

  static Status check_capacity(const Channel& channel, size_t payload_bytes) {
    if (payload_bytes > kMaxFramePayloadBytes) {
      return make_error(ErrorCode::kTooLarge, "RPC request has {} bytes, the limit is {}", payload_bytes,
                        kMaxFramePayloadBytes);
    }
    if (channel.connection->get_queued_bytes() > kMaxQueuedRequestBytes) {
      return make_error(ErrorCode::kOverloaded, "the send queue to {} exceeds {} bytes", channel.address,
                        kMaxQueuedRequestBytes);
    }
    return {};
  }

  Channel& get_channel(const std::string& address) {
    std::unique_ptr<Channel>& channel = channels_[address];
    if (channel) {
      return *channel;
    }
    const PeerAddress peer = parse_peer_address(address);
    // shut_down closes every connection before it releases this object, and a closed one calls no handler.
    auto connection = std::make_shared<RpcConnection>(
        loop_, credentials_.membership, RpcConnection::Side::kClient, peer.name,
        [this](RpcConnection&, const Frame& frame) { receive_frame(frame); },
        [this, address](const Error& reason) { remove_channel(address, reason); });
    connect_stream(loop_, peer.host_and_port, credentials_.tls,
                   [connection](Result<std::unique_ptr<Stream>> stream) {
                     if (stream) {
                       connection->start(std::move(*stream));
                     } else {
                       connection->close(stream.error());
                     }
                   });
    channel = std::make_unique<Channel>(Channel{address, std::move(connection)});
    return *channel;
  }

  void remove_channel(const std::string& address, const Error& reason) {
    const std::unique_ptr<Channel> channel = std::move(channels_.extract(address).mapped());
    const ErrorCode code = reason.code == ErrorCode::kClusterMismatch ? reason.code : ErrorCode::kUnavailable;
    std::string message = reason.message;
    if (is_peer_incompatible(reason)) {
      log_refused_connection(address, message);
    } else if (channel->connection->is_awaiting_greeting()) {
      message += "; the peer sent no greeting, so it may run an older release or have other TLS settings";
    }
    std::set<uint64_t> failed_call_ids;
    for (const auto& [call_id, call] : calls_) {
      if (call.channel == channel.get()) {
        failed_call_ids.insert(call_id);
      }
    }
    for (const uint64_t call_id : failed_call_ids) {
      finish_call(call_id, make_error(code, "connection to {} failed: {}", address, message));
    }
  }

  void receive_frame(const Frame& frame) {
    if (!frame.is_partial) {
      finish_call(frame.call_id, frame.error ? make_error(*frame.error, "{}", frame.payload)
                                             : Result<std::string_view>(frame.payload));
    } else if (const auto entry = calls_.find(frame.call_id);
               entry != calls_.end() && entry->second.on_part && !is_shut_down_) {
      entry->second.on_part(frame.payload);
    }
  }

  void finish_call(uint64_t call_id, Result<std::string_view> reply) {
    if (auto call = calls_.extract(call_id)) {
      deadlines_.erase({call.mapped().deadline, call_id});
      deliver_reply(call.mapped().on_reply, std::move(reply));
    }
  }

  void deliver_reply(ReplyCallback& on_reply, Result<std::string_view> reply) {
    if (!is_shut_down_) {
      on_reply(std::move(reply));
    }
  }

  // Starts a timer only if none would fire by the earliest deadline, so most calls start none.
  void schedule_expiry() {
    if (deadlines_.empty() || (!timer_times_.empty() && *timer_times_.begin() <= deadlines_.begin()->first)) {
      return;
    }
    const TimePoint time = deadlines_.begin()->first;
    timer_times_.insert(time);
    loop_.post_after(time - Clock::now(), [weak_self = weak_from_this(), time] {
      if (const auto self = weak_self.lock()) {
        self->expire_calls();
        self->timer_times_.erase(time);
        self->schedule_expiry();
      }
    });
  }

  void expire_calls() {
    const TimePoint now = Clock::now();
    while (!deadlines_.empty() && deadlines_.begin()->first <= now) {
      const uint64_t call_id = deadlines_.begin()->second;
      finish_call(call_id, make_error(ErrorCode::kTimeout, "no reply from {} before the deadline",
                                      calls_.at(call_id).channel->address));
    }
  }

  EventLoop& loop_;
  const RpcCredentials credentials_;
  absl::flat_hash_map<std::string, std::unique_ptr<Channel>> channels_;
  absl::node_hash_map<uint64_t, Call> calls_;
  std::set<std::pair<TimePoint, uint64_t>> deadlines_;
  std::set<TimePoint> timer_times_;
  uint64_t last_call_id_ = 0;
  std::atomic<bool> is_shut_down_ = false;
};

RpcClient::RpcClient(EventLoop& loop, RpcCredentials credentials)
    : channels_(std::make_shared<Channels>(loop, std::move(credentials))) {}

RpcClient::~RpcClient() {
  channels_->shut_down();
}

void RpcClient::call_serialized(const std::string& address, MethodId method, std::string payload,
                                Duration timeout, ReplyCallback on_reply, PartCallback on_part) {
  const TimePoint deadline = Clock::now() + timeout;
  EventLoop& loop = channels_->get_loop();
  if (loop.is_current_thread()) {
    channels_->start_call(address, method, payload, deadline, std::move(on_reply), std::move(on_part));
    return;
  }
  loop.post([channels = channels_, address, method, payload = std::move(payload), deadline,
             on_reply = std::move(on_reply), on_part = std::move(on_part)]() mutable {
    channels->start_call(address, method, payload, deadline, std::move(on_reply), std::move(on_part));
  });
}

}  // namespace driftless
