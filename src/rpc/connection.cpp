#include "rpc/connection.h"

#include <spdlog/spdlog.h>

namespace driftless {
namespace {

constexpr size_t kMaxIdleWriteBufferBytes = size_t{4} << 20;
constexpr auto kRefusalLogInterval = std::chrono::seconds(5);

// A proxy can acknowledge bytes that it never forwards, so TCP alone does not detect a dead connection. The
// client counts its own timer's intervals instead of time, so that its own stall counts as only one.
constexpr auto kProbeInterval = std::chrono::seconds(2);
constexpr int kMaxSilentIntervalCount = 6;

Status check_cluster(ClusterTag own_cluster, ClusterTag peer_cluster) {
  if (own_cluster != peer_cluster && own_cluster != ClusterTag::kNone && peer_cluster != ClusterTag::kNone) {
    return make_error(ErrorCode::kClusterMismatch,
                      "the peer belongs to another cluster than this process's data directory");
  }
  return {};
}

Status check_server_name(std::string_view expected_name, std::string_view actual_name) {
  if (expected_name != actual_name && !expected_name.empty() && !actual_name.empty()) {
    return make_error(ErrorCode::kNotFound, "the call is for {}, but the address belongs to {}",
                      expected_name, actual_name);
  }
  return {};
}

bool is_greeting(const Frame& frame) {
  return frame.method == MethodId{} && frame.call_id == 0;
}

}  // namespace

void log_refused_connection(std::string_view peer, std::string_view reason) {
  static std::atomic<TimePoint> next_log_time;
  if (const TimePoint now = Clock::now(); now >= next_log_time.load()) {
    next_log_time = now + kRefusalLogInterval;
    spdlog::error("no RPC connection with {}: {}", peer, reason);
  }
}

RpcConnection::RpcConnection(EventLoop& loop, ClusterMembership membership, Side side,
                             std::string server_name, FrameHandler on_frame, CloseHandler on_closed)
    : loop_(loop),
      membership_(std::move(membership)),
      side_(side),
      server_name_(std::move(server_name)),
      on_frame_(std::move(on_frame)),
      on_closed_(std::move(on_closed)) {
  send_greeting();
}

void RpcConnection::start(std::unique_ptr<Stream> stream) {
  if (!is_closed_) {
    stream_ = std::move(stream);
    write_frames();  // First, so that a peer that is refused has the greeting to tell it why.
    read_frames();
    if (side_ == Side::kClient) {
      schedule_probe();
    }
  }
}

// A greeting shows the sender's version and cluster, and the server's name, to a peer that gets no reply.
void RpcConnection::send_greeting() {
  last_greeting_time_ = Clock::now();
  send({.payload = server_name_});
}

void RpcConnection::schedule_probe() {
  loop_.post_after(kProbeInterval, [weak_self = weak_from_this()] {
    const auto self = weak_self.lock();
    if (!self || self->is_closed_) {
      return;
    }
    if (self->silent_interval_count_ == kMaxSilentIntervalCount) {
      self->close({ErrorCode::kUnavailable, fmt::format("the peer sent nothing for {} s",
                                                        kMaxSilentIntervalCount * kProbeInterval.count())});
      return;
    }
    if (self->silent_interval_count_++ > 0) {
      self->send_greeting();
    }
    self->schedule_probe();
  });
}

// The server acknowledges any input, because a probe may be queued behind a large request.
void RpcConnection::record_input() {
  silent_interval_count_ = 0;
  if (side_ == Side::kServer && Clock::now() - last_greeting_time_ >= kProbeInterval / 2) {
    send_greeting();
  }
}

void RpcConnection::send(Frame frame) {
  if (!is_closed_) {
    frame.sender_cluster = membership_.get_tag();
    frame.key_revision = membership_.get_announced_key_revision();
    frame.cluster_version = get_cluster_version();
    append_frame(queued_frames_, frame);
    schedule_write();
  }
}

void RpcConnection::close(const Error& reason) {
  if (std::exchange(is_closed_, true)) {
    return;
  }
  const auto self = shared_from_this();
  if (stream_) {
    stream_->close();
  }
  queued_frames_.clear();
  on_closed_(reason);
}

void RpcConnection::read_frames() {
  stream_->read_some(receive_buffer_.prepare_read(), [self = shared_from_this()](Result<size_t> read_bytes) {
    const Status status = read_bytes.and_then([&](size_t byte_count) {
      self->receive_buffer_.commit_read(byte_count);
      self->record_input();
      return self->dispatch_frames();
    });
    if (!status) {
      self->close(status.error());
    } else if (!self->is_closed_) {
      self->read_frames();
    }
  });
}

Status RpcConnection::dispatch_frames() {
  std::string_view input = receive_buffer_.get_data();
  while (!is_closed_) {
    const auto frame = consume_frame(input);
    DRIFTLESS_RETURN_IF_ERROR(frame);
    if (!*frame) {
      break;
    }
    has_received_frame_ = true;
    DRIFTLESS_RETURN_IF_ERROR(check_cluster(membership_.get_tag(), (*frame)->sender_cluster));
    if ((*frame)->sender_cluster == membership_.get_tag()) {
      membership_.observe_key_revision((*frame)->key_revision);
    }
    if (is_greeting(**frame)) {
      DRIFTLESS_RETURN_IF_ERROR(side_ == Side::kClient ? check_server_name(server_name_, (*frame)->payload)
                                                       : check_server_name((*frame)->payload, server_name_));
    } else {
      // RpcServer does the same for requests.
      if (side_ == Side::kClient && (*frame)->sender_cluster == membership_.get_tag() &&
          membership_.get_tag() != ClusterTag::kNone) {
        DRIFTLESS_RETURN_IF_ERROR(raise_cluster_version((*frame)->cluster_version));
      }
      on_frame_(*this, **frame);
    }
  }
  receive_buffer_.consume(receive_buffer_.get_data().size() - input.size());
  return {};
}

void RpcConnection::schedule_write() {
  if (stream_ && !is_writing_ && !queued_frames_.empty()) {
    is_writing_ = true;
    loop_.post([self = shared_from_this()] { self->write_frames(); });
  }
}

void RpcConnection::write_frames() {
  if (frames_in_flight_.capacity() > kMaxIdleWriteBufferBytes) {
    std::string().swap(frames_in_flight_);
  }
  frames_in_flight_.clear();
  is_writing_ = !queued_frames_.empty();
  if (!is_writing_) {
    return;
  }
  frames_in_flight_.swap(queued_frames_);
  stream_->write(frames_in_flight_, {}, [self = shared_from_this()](Status status) {
    if (status) {
      self->write_frames();
    } else {
      self->close(status.error());
    }
  });
}

}  // namespace driftless
