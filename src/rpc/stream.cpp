#include "rpc/stream.h"

#include <netinet/tcp.h>
#include <poll.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <charconv>
#include <list>

#include "common/concurrency/mutex.h"
#include "rpc/certificate_expiry.h"
#include "rpc/host_resolver.h"
#include "rpc/socket_stream.h"
#include "rpc/tls_context.h"
#include "rpc/tls_socket.h"

namespace driftless {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using SystemError = boost::system::error_code;
using StreamCallback = Callback<void(Result<std::unique_ptr<Stream>>)>;

constexpr auto kConnectTimeout = std::chrono::seconds(3);
constexpr auto kNextAddressDelay = std::chrono::milliseconds(250);
constexpr auto kHandshakeTimeout = std::chrono::seconds(10);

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

// What can end the validity of a peer's certificate while its connection is open.
struct PeerValidity {
  std::time_t expiry_time = std::numeric_limits<std::time_t>::max();
  RevocationList::RevocationFlag is_revoked;

  Status check_certificate() const {
    if (is_revoked && *is_revoked) {
      return make_error(ErrorCode::kUnavailable, "the peer's certificate is revoked");
    }
    if (std::time(nullptr) > expiry_time) {
      return make_error(ErrorCode::kUnavailable, "the peer's certificate has expired");
    }
    return {};
  }
};

template <typename Socket>
class SocketStream final : public Stream {
 public:
  explicit SocketStream(Socket socket) : socket_(std::move(socket)) {}

  void read_some(std::span<char> buffer, Callback<void(Result<size_t>)> on_read) override {
    auto on_finished = [on_read = std::move(on_read), validity = validity_](SystemError error,
                                                                            size_t read_bytes) mutable {
      if (const Status status = validity.check_certificate(); !status) {
        on_read(tl::unexpected(status.error()));
        return;
      }
      on_read(error ? Result<size_t>(make_stream_error(error)) : read_bytes);
    };
    if constexpr (kIsTls) {
      socket_.read_some(buffer, std::move(on_finished));
    } else {
      socket_.async_read_some(asio::buffer(buffer.data(), buffer.size()), std::move(on_finished));
    }
  }

  void write(std::string_view head, std::string_view body, Callback<void(Status)> on_written) override {
    if (!validity_.check_certificate()) {
      close();
    }
    auto on_finished = [on_written = std::move(on_written)](SystemError error, size_t = 0) mutable {
      on_written(error ? Status(make_stream_error(error)) : Status());
    };
    if constexpr (kIsTls) {
      socket_.write(head, body, std::move(on_finished));
    } else {
      write_buffers(socket_, std::array{asio::buffer(head), asio::buffer(body)}, std::move(on_finished));
    }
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

  void disable_send_timeout() override {
    const int timeout_ms = 0;
    setsockopt(socket_.lowest_layer().native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms,
               sizeof(timeout_ms));
  }

  void limit_unsent_bytes(int byte_count) override {
    setsockopt(socket_.lowest_layer().native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &byte_count,
               sizeof(byte_count));
  }

  bool has_peer_closed() const override {
    const MutexLock lock(descriptor_mutex_);
    pollfd request{.fd = descriptor_, .events = POLLRDHUP};
    if (descriptor_ < 0 || poll(&request, 1, 0) != 0) {
      return true;
    }
    if constexpr (kIsTls) {
      // A TLS peer may send its FIN only after the answer to its close_notify.
      return socket_.has_input_ended(descriptor_);
    }
    return false;
  }

  Duration get_receive_age() const override {
    const MutexLock lock(descriptor_mutex_);
    tcp_info information{};
    socklen_t size = sizeof(information);
    getsockopt(descriptor_, IPPROTO_TCP, TCP_INFO, &information, &size);
    return std::chrono::milliseconds(information.tcpi_last_data_recv);
  }

  PeerCertificate get_peer_certificate() override {
    if constexpr (kIsTls) {
      const MutexLock lock(descriptor_mutex_);  // has_peer_closed() uses the connection.
      return classify_peer_certificate(socket_.get_connection());
    }
    return PeerCertificate::kNone;
  }

  Socket& get_socket() { return socket_; }
  void set_validity(PeerValidity validity) { validity_ = std::move(validity); }

 private:
  static constexpr bool kIsTls = std::is_same_v<Socket, TlsSocket>;

  Socket socket_;
  PeerValidity validity_;
  mutable Mutex descriptor_mutex_;
  int descriptor_ GUARDED_BY(descriptor_mutex_) = socket_.lowest_layer().native_handle();
};

// Tries the addresses of a host in turn. A silent address delays the next only briefly, and the first
// connection wins.
class Connector : public std::enable_shared_from_this<Connector> {
 public:
  Connector(EventLoop& loop, const HostAndPort& address, TlsContextPointer tls, StreamCallback on_connected)
      : loop_(loop),
        timer_(loop.get_context(), kConnectTimeout),
        host_(address.host),
        port_(std::stoi(address.port)),
        tls_(std::move(tls)),
        on_connected_(std::move(on_connected)) {}

  void start() {
    const auto self = shared_from_this();
    timer_.async_wait([self](SystemError) { self->finish(make_stream_error(asio::error::timed_out)); });
    asio::use_service<HostResolver>(loop_.get_context()).resolve_host(host_, [self](const auto& addresses) {
      if (!addresses) {
        self->finish(tl::unexpected(addresses.error()));
        return;
      }
      self->addresses_ = *addresses;
      self->start_attempt(0);
    });
  }

 private:
  // Does nothing if that attempt has started already.
  void start_attempt(size_t address_index) {
    if (!on_connected_ || address_index != sockets_.size() || address_index == addresses_.size()) {
      return;
    }
    tcp::socket& socket = sockets_.emplace_back(loop_.get_context());
    socket.async_connect(
        {addresses_[address_index], port_},
        [self = shared_from_this(), &socket](SystemError error) { self->finish_attempt(socket, error); });
    if (sockets_.size() < addresses_.size()) {
      loop_.post_after(kNextAddressDelay, [self = shared_from_this(), address_index] {
        self->start_attempt(address_index + 1);
      });
    }
  }

  void finish_attempt(tcp::socket& socket, SystemError error) {
    SystemError ignored;
    // TCP lets a socket connect to itself when the target is a closed local port in the ephemeral range.
    if (!error && socket.local_endpoint(ignored) == socket.remote_endpoint(ignored)) {
      error = asio::error::connection_refused;
    }
    if (!error) {
      finish(std::move(socket));
    } else if (++failure_count_ == addresses_.size()) {
      finish(make_stream_error(error));
    } else {
      start_attempt(sockets_.size());
    }
  }

  // Only the first call has an effect.
  void finish(Result<tcp::socket> result) {
    auto on_connected = std::exchange(on_connected_, nullptr);
    if (!on_connected) {
      return;
    }
    timer_.cancel();
    for (tcp::socket& socket : sockets_) {
      SystemError ignored;
      std::ignore = socket.close(ignored);
    }
    if (result) {
      open_stream(std::move(*result), tls_, host_, std::move(on_connected));
    } else {
      on_connected(tl::unexpected(result.error()));
    }
  }

  EventLoop& loop_;
  asio::steady_timer timer_;
  const std::string host_;
  const uint16_t port_;
  const TlsContextPointer tls_;
  StreamCallback on_connected_;
  HostResolver::Addresses addresses_;
  std::list<tcp::socket> sockets_;  // One for each attempt.
  size_t failure_count_ = 0;
};

}  // namespace

Stream* open_stream(tcp::socket socket, const TlsContextPointer& tls, const std::string& expected_host,
                    StreamCallback on_opened) {
  configure_socket(socket);
  if (!tls) {
    on_opened(std::make_unique<SocketStream<tcp::socket>>(std::move(socket)));
    return nullptr;
  }
  struct Handshake {
    asio::steady_timer timer;
    std::unique_ptr<SocketStream<TlsSocket>> stream;  // Null once the handshake has ended.
  };
  SystemError ignored;
  std::string peer =
      expected_host.empty() ? socket.remote_endpoint(ignored).address().to_string() : expected_host;
  auto handshake = std::make_shared<Handshake>(asio::steady_timer(socket.get_executor(), kHandshakeTimeout));
  handshake->stream =
      std::make_unique<SocketStream<TlsSocket>>(TlsSocket(std::move(socket), *tls->context.native_handle()));
  TlsSocket& tls_socket = handshake->stream->get_socket();
  if (expected_host.empty()) {
    SSL_set_accept_state(&tls_socket.get_connection());
  } else {
    SSL_set_connect_state(&tls_socket.get_connection());
    // Both accept a name or an IP address.
    DRIFTLESS_CHECK(SSL_set1_host(&tls_socket.get_connection(), expected_host.c_str()) == 1);
    SSL_set_tlsext_host_name(&tls_socket.get_connection(), expected_host.c_str());
  }
  handshake->timer.async_wait([handshake](SystemError) {
    if (handshake->stream) {
      handshake->stream->close();
    }
  });
  tls_socket.run_handshake([handshake, tls, peer = std::move(peer),
                            on_opened = std::move(on_opened)](SystemError error) mutable {
    auto stream = std::move(handshake->stream);
    handshake->timer.cancel();
    if (!error) {
      const SSL& connection = stream->get_socket().get_connection();
      const PeerValidity validity{get_peer_expiry_time(connection), tls->watch_peer_certificate(connection)};
      if (const Status status = validity.check_certificate(); !status) {
        tls->report_handshake_failure(peer, status.error().message);
        on_opened(make_error(ErrorCode::kUnavailable, "TLS handshake failed: {}", status.error().message));
        return;
      }
      stream->set_validity(validity);
      on_opened(std::move(stream));
      return;
    }
    const auto verification = SSL_get_verify_result(&stream->get_socket().get_connection());
    const std::string reason =
        verification == X509_V_OK ? error.message() : X509_verify_cert_error_string(verification);
    // The other categories are closed connections, such as a load balancer's TCP checks.
    if (error.category() == asio::error::get_ssl_category()) {
      tls->report_handshake_failure(peer, reason);
    }
    on_opened(make_error(ErrorCode::kUnavailable, "TLS handshake failed: {}", reason));
  });
  return handshake->stream.get();
}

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
  std::make_shared<Connector>(loop, *parts, std::move(tls), std::move(on_connected))->start();
}

}  // namespace driftless
