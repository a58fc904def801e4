#include "rpc/stream.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <charconv>

#include "common/concurrency/mutex.h"
#include "common/concurrency/thread_pool.h"
#include "rpc/host_resolver.h"
#include "rpc/tls_context.h"

namespace driftless {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using TlsSocket = asio::ssl::stream<tcp::socket>;
using SystemError = boost::system::error_code;
using StreamCallback = Callback<void(Result<std::unique_ptr<Stream>>)>;

constexpr auto kConnectTimeout = std::chrono::seconds(3);
constexpr auto kHandshakeTimeout = std::chrono::seconds(10);
constexpr int kAcceptBurstCount = 2;
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(50);
constexpr auto kAcceptErrorLogInterval = std::chrono::seconds(10);

// Without these limits, a connection that a partition cut would stay in retransmission backoff for minutes
// after the network heals, and a connection from a dead machine would stay open.
constexpr int kUnacknowledgedDataTimeoutMs = 10000;
constexpr int kKeepAliveIdleSeconds = 60;

tl::unexpected<Error> make_stream_error(const SystemError& error) {
  return tl::unexpected(Error{ErrorCode::kUnavailable, error.message()});
}

void configure_socket(tcp::socket& socket) {
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(socket.native_handle(), level, name, &value, sizeof(value));
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedDataTimeoutMs);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds);
}

template <typename Socket>
class SocketStream final : public Stream {
 public:
  explicit SocketStream(Socket socket) : socket_(std::move(socket)) {}

  void read_some(std::span<char> buffer, Callback<void(Result<size_t>)> on_read) override {
    socket_.async_read_some(asio::buffer(buffer.data(), buffer.size()),
                            [on_read = std::move(on_read)](SystemError error, size_t read_bytes) mutable {
                              on_read(error ? Result<size_t>(make_stream_error(error)) : read_bytes);
                            });
  }

  void write(std::string_view head, std::string_view body, Callback<void(Status)> on_written) override {
    const std::array<asio::const_buffer, 2> buffers{asio::buffer(head), asio::buffer(body)};
    // The default completion condition would limit each system call to 64 KiB.
    const auto get_next_size = [](SystemError error, size_t) -> size_t { return error ? 0 : SIZE_MAX; };
    asio::async_write(socket_, buffers, get_next_size,
                      [on_written = std::move(on_written)](SystemError error, size_t) mutable {
                        on_written(error ? Status(make_stream_error(error)) : Status());
                      });
  }

  void close() override {
    const MutexLock lock(descriptor_mutex_);
    descriptor_ = -1;
    SystemError ignored;
    socket_.lowest_layer().close(ignored);
  }

  void set_reset_on_close(bool is_enabled) override {
    SystemError ignored;
    socket_.lowest_layer().set_option(asio::socket_base::linger(is_enabled, 0), ignored);
  }

  bool has_peer_closed() const override {
    const MutexLock lock(descriptor_mutex_);
    pollfd request{.fd = descriptor_, .events = POLLRDHUP};
    return descriptor_ < 0 || poll(&request, 1, 0) != 0;
  }

  Duration get_receive_age() const override {
    const MutexLock lock(descriptor_mutex_);
    tcp_info information{};
    socklen_t size = sizeof(information);
    getsockopt(descriptor_, IPPROTO_TCP, TCP_INFO, &information, &size);
    return std::chrono::milliseconds(information.tcpi_last_data_recv);
  }

  PeerCertificate get_peer_certificate() override {
    if constexpr (std::is_same_v<Socket, TlsSocket>) {
      return classify_peer_certificate(*socket_.native_handle());
    }
    return PeerCertificate::kNone;
  }

  Socket& get_socket() { return socket_; }

 private:
  Socket socket_;
  mutable Mutex descriptor_mutex_;
  int descriptor_ GUARDED_BY(descriptor_mutex_) = socket_.lowest_layer().native_handle();
};

// Turns a connected socket into a stream, after the TLS handshake if tls is set. expected_host is the name
// that the server's certificate must have, and is empty on the server's side.
void open_stream(tcp::socket socket, const TlsContextPointer& tls, const std::string& expected_host,
                 StreamCallback on_opened) {
  configure_socket(socket);
  if (!tls) {
    on_opened(std::make_unique<SocketStream<tcp::socket>>(std::move(socket)));
    return;
  }
  struct Handshake {
    asio::steady_timer timer;
    std::unique_ptr<SocketStream<TlsSocket>> stream;  // Null once the handshake has ended.
  };
  SystemError ignored;
  std::string peer =
      expected_host.empty() ? socket.remote_endpoint(ignored).address().to_string() : expected_host;
  auto handshake = std::make_shared<Handshake>(asio::steady_timer(socket.get_executor(), kHandshakeTimeout));
  handshake->stream = std::make_unique<SocketStream<TlsSocket>>(TlsSocket(std::move(socket), tls->context));
  TlsSocket& tls_socket = handshake->stream->get_socket();
  if (!expected_host.empty()) {
    // Both accept a name or an IP address.
    DRIFTLESS_CHECK(SSL_set1_host(tls_socket.native_handle(), expected_host.c_str()) == 1);
    SSL_set_tlsext_host_name(tls_socket.native_handle(), expected_host.c_str());
  }
  handshake->timer.async_wait([handshake](SystemError) {
    if (handshake->stream) {
      handshake->stream->close();
    }
  });
  tls_socket.async_handshake(
      expected_host.empty() ? TlsSocket::server : TlsSocket::client,
      [handshake, tls, peer = std::move(peer), on_opened = std::move(on_opened)](SystemError error) mutable {
        auto stream = std::move(handshake->stream);
        handshake->timer.cancel();
        if (!error) {
          on_opened(std::move(stream));
          return;
        }
        const auto verification = SSL_get_verify_result(stream->get_socket().native_handle());
        const std::string reason =
            verification == X509_V_OK ? error.message() : X509_verify_cert_error_string(verification);
        // The other categories are closed connections, such as a load balancer's TCP checks.
        if (error.category() == asio::error::get_ssl_category()) {
          tls->report_handshake_failure(peer, reason);
        }
        on_opened(make_error(ErrorCode::kUnavailable, "TLS handshake failed: {}", reason));
      });
}

class Connector : public std::enable_shared_from_this<Connector> {
 public:
  Connector(asio::io_context& context, TlsContextPointer tls, StreamCallback on_connected)
      : resolver_(asio::use_service<HostResolver>(context)),
        socket_(context),
        timer_(context, kConnectTimeout),
        tls_(std::move(tls)),
        on_connected_(std::move(on_connected)) {}

  void start(const HostAndPort& address) {
    host_ = address.host;
    auto self = shared_from_this();
    timer_.async_wait([self](SystemError) { self->finish(asio::error::timed_out); });
    resolver_.resolve_host(host_, [self, port = std::stoi(address.port)](const auto& addresses) {
      self->connect(addresses, port);
    });
  }

 private:
  void connect(const Result<HostResolver::Addresses>& addresses, uint16_t port) {
    if (!on_connected_) {
      return;
    }
    if (!addresses) {
      timer_.cancel();
      std::exchange(on_connected_, nullptr)(tl::unexpected(addresses.error()));
      return;
    }
    std::vector<tcp::endpoint> endpoints;
    for (const asio::ip::address& address : *addresses) {
      endpoints.emplace_back(address, port);
    }
    asio::async_connect(
        socket_, endpoints,
        [self = shared_from_this()](SystemError error, const tcp::endpoint&) { self->finish(error); });
  }

  // Only the first call has an effect.
  void finish(SystemError error) {
    auto on_connected = std::exchange(on_connected_, nullptr);
    if (!on_connected) {
      return;
    }
    timer_.cancel();
    SystemError ignored;
    // TCP lets a socket connect to itself when the target is a closed local port in the ephemeral range.
    if (!error && socket_.local_endpoint(ignored) == socket_.remote_endpoint(ignored)) {
      error = asio::error::connection_refused;
    }
    if (error) {
      std::ignore = socket_.close(ignored);
      on_connected(make_stream_error(error));
      return;
    }
    open_stream(std::move(socket_), tls_, host_, std::move(on_connected));
  }

  HostResolver& resolver_;
  tcp::socket socket_;
  asio::steady_timer timer_;
  TlsContextPointer tls_;
  std::string host_;
  StreamCallback on_connected_;
};

// Runs on loops[0].
struct AcceptLoop : std::enable_shared_from_this<AcceptLoop> {
  AcceptLoop(std::vector<EventLoop*> event_loops, TlsContextPointer tls_context,
             Listener::Acceptor on_accepted)
      : loops(std::move(event_loops)),
        tls(std::move(tls_context)),
        acceptor(std::move(on_accepted)),
        socket(loops[0]->get_context()) {}

  // The loop's processor time since the last accept includes that connection's handshake, whose cost depends
  // on the key exchange that the system's OpenSSL configuration prefers.
  void schedule_accept() {
    const Duration cpu_time = get_thread_cpu_time();
    const Duration interval =
        std::min(3 * (cpu_time - std::exchange(last_cpu_time, cpu_time)), max_accept_interval) /
        std::ssize(loops);
    const TimePoint now = Clock::now();
    next_accept_time = std::max(next_accept_time, now - kAcceptBurstCount * max_accept_interval) + interval;
    loops[0]->post_after(next_accept_time - now, [self = shared_from_this()] { self->accept_next(); });
  }

  void accept_next() {
    const size_t loop_index = accepted_count++ % loops.size();
    socket.async_accept(loops[loop_index]->get_context(), [self = shared_from_this(), loop_index](
                                                              SystemError error, tcp::socket peer) {
      if (!self->socket.is_open()) {
        return;
      }
      if (error) {  // Typically the file descriptor limit.
        if (const TimePoint now = Clock::now(); now >= self->next_log_time) {
          self->next_log_time = now + kAcceptErrorLogInterval;
          spdlog::error("cannot accept connections: {}", error.message());
        }
        self->loops[0]->post_after(kAcceptRetryDelay, [self] { self->accept_next(); });
        return;
      }
      self->loops[loop_index]->dispatch([tls = self->tls, acceptor = self->acceptor, loop_index,
                                         peer = std::move(peer)]() mutable {
        open_stream(std::move(peer), tls, "", [acceptor, loop_index](Result<std::unique_ptr<Stream>> stream) {
          if (stream) {
            acceptor(loop_index, std::move(*stream));
          }
        });
      });
      self->schedule_accept();
    });
  }

  std::vector<EventLoop*> loops;
  TlsContextPointer tls;
  Listener::Acceptor acceptor;
  tcp::acceptor socket;
  size_t accepted_count = 0;
  Duration max_accept_interval{};
  Duration last_cpu_time{};
  TimePoint next_accept_time;
  TimePoint next_log_time;
};

class TcpListener final : public Listener {
 public:
  explicit TcpListener(std::shared_ptr<AcceptLoop> accept_loop)
      : accept_loop_(std::move(accept_loop)), endpoint_(accept_loop_->socket.local_endpoint()) {
    accept_loop_->loops[0]->post([accept_loop = accept_loop_] { accept_loop->accept_next(); });
  }

  ~TcpListener() override {
    accept_loop_->loops[0]->post([accept_loop = accept_loop_] { accept_loop->socket.close(); });
  }

  std::string get_address() const override {
    const std::string host = endpoint_.address().to_string();
    return fmt::format("{}:{}", endpoint_.address().is_v6() ? "[" + host + "]" : host, endpoint_.port());
  }

 private:
  std::shared_ptr<AcceptLoop> accept_loop_;
  tcp::endpoint endpoint_;
};

}  // namespace

Result<HostAndPort> split_address(std::string_view address) {
  const size_t colon = address.rfind(':');
  std::string_view host = address.substr(0, colon);
  const std::string_view port = colon == std::string_view::npos ? "" : address.substr(colon + 1);
  uint16_t port_number = 0;
  const auto [end, error] = std::from_chars(port.begin(), port.end(), port_number);
  if (host.empty() || error != std::errc{} || end != port.end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "address must be HOST:PORT with a port up to 65535, got \"{}\"", address);
  }
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  return HostAndPort{std::string(host), std::string(port)};
}

bool is_loopback_host(const std::string& host) {
  SystemError error;
  const auto address = asio::ip::make_address(host, error);
  return error ? host == "localhost" : address.is_loopback();
}

void connect_stream(EventLoop& loop, const std::string& address, TlsContextPointer tls,
                    StreamCallback on_connected) {
  const auto parts = split_address(address);
  if (!parts) {
    loop.post([on_connected = std::move(on_connected), error = parts.error()]() mutable {
      on_connected(tl::unexpected(error));
    });
    return;
  }
  std::make_shared<Connector>(loop.get_context(), std::move(tls), std::move(on_connected))->start(*parts);
}

Result<std::unique_ptr<Listener>> Listener::create(const std::string& address, std::vector<EventLoop*> loops,
                                                   TlsContextPointer tls, Acceptor acceptor,
                                                   Duration max_accept_interval) {
  const auto parts = split_address(address);
  DRIFTLESS_RETURN_IF_ERROR(parts);
  auto accept_loop = std::make_shared<AcceptLoop>(std::move(loops), std::move(tls), std::move(acceptor));
  accept_loop->max_accept_interval = max_accept_interval;
  try {
    asio::io_context& context = accept_loop->loops[0]->get_context();
    const auto endpoints =
        tcp::resolver(context).resolve(parts->host, parts->port, tcp::resolver::numeric_service);
    accept_loop->socket = tcp::acceptor(context, endpoints.begin()->endpoint(), /*reuse_addr=*/true);
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kIoError, "cannot listen on {}: {}", address, error.code().message());
  }
  return std::make_unique<TcpListener>(std::move(accept_loop));
}

}  // namespace driftless
