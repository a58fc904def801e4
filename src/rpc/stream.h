// TCP connections, with or without TLS: the transport under RPC and HTTP.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/concurrency/event_loop.h"
#include "rpc/transport_security.h"

namespace driftless {

// Used on its loop's thread only, with at most one read and one write in progress. The caller keeps the
// stream and the buffers alive until the callback has run. Failures have the code kUnavailable.
class Stream {
 public:
  virtual ~Stream() = default;

  // Reads at least one byte. The end of the stream is an error.
  virtual void read_some(std::span<char> buffer, Callback<void(Result<size_t>)> on_read) = 0;
  // Writes head and then body, completely.
  virtual void write(std::string_view head, std::string_view body, Callback<void(Status)> on_written) = 0;
  // Fails the operations in progress.
  virtual void close() = 0;
  // While enabled, a close or the end of the process resets the connection, and the kernel discards what the
  // peer has not acknowledged.
  virtual void set_reset_on_close(bool is_enabled) = 0;

  // Lets the peer pause its reads for any time. The caller then needs timeouts of its own for a dead peer.
  virtual void disable_send_timeout() = 0;
  // Limits the unsent bytes in the kernel, so that a write ends only when the peer has made progress.
  virtual void limit_unsent_bytes(int byte_count) = 0;

  // These two query the kernel, and are thread-safe.
  virtual bool has_peer_closed() const = 0;
  // Returns the time since the last byte arrived, whether or not it has been read.
  virtual Duration get_receive_age() const = 0;

  virtual PeerCertificate get_peer_certificate() = 0;
};

// Connects to "host:port". Runs on_connected later, on the loop's thread, where this must be called too.
void connect_stream(EventLoop& loop, const std::string& address, TlsContextPointer tls,
                    Callback<void(Result<std::unique_ptr<Stream>>)> on_connected);

// Accepts connections until it is destroyed, and assigns them to the loops in turn.
class Listener {
 public:
  // Runs on loops[loop_index].
  using Acceptor = std::function<void(size_t loop_index, std::unique_ptr<Stream>)>;

  // The busier the loops are, the longer it waits between two connections of a loop, up to
  // max_accept_interval. The others wait in the kernel's backlog.
  [[nodiscard]] static Result<std::unique_ptr<Listener>> create(const std::string& address,
                                                                std::vector<EventLoop*> loops,
                                                                TlsContextPointer tls, Acceptor acceptor,
                                                                Duration max_accept_interval = {});
  virtual ~Listener() = default;

  // Returns the bound "host:port".
  virtual std::string get_address() const = 0;
};

// Returns the process's current limit on open files.
size_t get_descriptor_limit();

struct HostAndPort {
  std::string host;  // An IPv6 address has no brackets.
  std::string port;
};

[[nodiscard]] Result<HostAndPort> split_address(std::string_view address);

// Whether host is "localhost" or a literal loopback address.
bool is_loopback_host(const std::string& host);

}  // namespace driftless
