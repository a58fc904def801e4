// Sends and receives RPC frames on one stream, for the client and the server alike.
#pragma once

#include <memory>
#include <string>

#include "rpc/frame.h"
#include "rpc/receive_buffer.h"
#include "rpc/stream.h"

namespace driftless {

// Used on its loop's thread only. Keeps itself alive while its stream is open. No frame from a member of
// another cluster reaches the handler: it closes the connection with kClusterMismatch. Nor does any frame
// if the two sides disagree about the server's name, which closes it with kNotFound.
class RpcConnection : public std::enable_shared_from_this<RpcConnection> {
 public:
  using FrameHandler = Callback<void(RpcConnection&, const Frame&)>;
  using CloseHandler = Callback<void(const Error&)>;

  enum class Side { kClient, kServer };

  // An empty server_name matches any name. The client's side closes the connection if the server stays
  // silent.
  RpcConnection(EventLoop& loop, ClusterMembership membership, Side side, std::string server_name,
                FrameHandler on_frame, CloseHandler on_closed);

  // Starts reading, and sends a greeting and the frames queued so far.
  void start(std::unique_ptr<Stream> stream);
  // Queues the frame. The frames of one loop iteration share a write.
  void send(Frame frame);
  // Drops the queue and runs on_closed, once.
  void close(const Error& reason);

  size_t get_queued_bytes() const { return queued_frames_.size(); }
  bool is_awaiting_greeting() const { return stream_ && !has_received_frame_; }

 private:
  void send_greeting();
  void schedule_probe();
  void record_input();
  void read_frames();
  Status dispatch_frames();
  void schedule_write();
  void write_frames();

  EventLoop& loop_;
  const ClusterMembership membership_;
  const Side side_;
  const std::string server_name_;
  FrameHandler on_frame_;
  CloseHandler on_closed_;
  std::unique_ptr<Stream> stream_;
  ReceiveBuffer receive_buffer_;
  std::string queued_frames_;
  std::string frames_in_flight_;
  TimePoint last_greeting_time_;
  int silent_interval_count_ = 0;
  bool is_writing_ = false;
  bool is_closed_ = false;
  bool has_received_frame_ = false;
};

// Whether the peer has another protocol, RPC version, cluster or name, so that reconnecting does not help.
inline bool is_peer_incompatible(const Error& close_reason) {
  return close_reason.code == ErrorCode::kCorruption || close_reason.code == ErrorCode::kClusterMismatch ||
         close_reason.code == ErrorCode::kNotFound;
}

// Rate-limited, because a refused peer reconnects.
void log_refused_connection(std::string_view peer, std::string_view reason);

}  // namespace driftless
