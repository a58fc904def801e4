#include "http/server.h"

#include <atomic>
#include <boost/beast/core/string.hpp>
#include <boost/beast/http/status.hpp>
#include <optional>

#include "common/limits.h"
#include "http/parser.h"
#include "rpc/stream.h"

namespace driftless {
namespace {

// Bodies up to kUncountedBodyBytes are always accepted, so that bulk uploads cannot starve searches.
constexpr size_t kBodyBudgetBytes = 4 * kMaxRequestBodyBytes;
constexpr size_t kUncountedBodyBytes = size_t{128} << 10;

// A connection that waits for its peer and makes no progress for this long is closed.
constexpr auto kIdleTimeout = std::chrono::minutes(10);
constexpr auto kTransferTimeout = std::chrono::seconds(30);

// A TLS handshake takes a loop up to 6 ms. Unpaced, handshakes delay the requests on open
// connections, clients react by opening more connections, and the server never recovers.
constexpr Duration kMaxHandshakeInterval = std::chrono::milliseconds(40);

struct SharedState {
  HttpHandler handler;
  std::atomic<size_t> counted_body_bytes = 0;
};

// Serves the requests of one connection, one at a time.
class HttpSession : public std::enable_shared_from_this<HttpSession> {
 public:
  HttpSession(EventLoop& loop, size_t loop_index, std::weak_ptr<SharedState> server,
              std::unique_ptr<Stream> stream)
      : loop_(loop), loop_index_(loop_index), server_(std::move(server)), stream_(std::move(stream)) {}
  ~HttpSession() { set_counted_body_bytes(0); }

  void start() {
    start_request();
    schedule_timeout_check();
  }

 private:
  void start_request() {
    parser_.emplace(kMaxRequestBodyBytes);
    has_sent_continue_ = false;
    parse_request();
  }

  void parse_request() {
    const auto server = server_.lock();
    if (!server) {
      return;
    }
    const Status status = parser_->consume(buffer_).and_then([&] { return count_body_bytes(*server); });
    HttpRequest& request = parser_->get_message();
    if (!status) {
      request = {};
      write_response(make_error_response(status.error()));
    } else if (parser_->is_done()) {
      is_head_request_ = request.method == "HEAD";
      request.has_client_certificate = stream_->has_peer_certificate();
      deadline_ = TimePoint::max();
      server->handler(loop_index_, std::move(request),
                      [self = shared_from_this()](HttpResponse response) mutable {
                        EventLoop& loop = self->loop_;
                        loop.dispatch([self = std::move(self), response = std::move(response)]() mutable {
                          self->write_response(std::move(response));
                        });
                      });
    } else if (parser_->is_header_done() && !std::exchange(has_sent_continue_, true) &&
               boost::beast::iequals(find_header(request.headers, "Expect"), "100-continue")) {
      write_then("HTTP/1.1 100 Continue\r\n\r\n", {}, &HttpSession::parse_request);
    } else {
      read_then(parser_->got_some() ? kTransferTimeout : kIdleTimeout, &HttpSession::parse_request);
    }
  }

  Status count_body_bytes(const SharedState& server) {
    const size_t body_bytes = parser_->get_message().body.size();
    if (body_bytes > kUncountedBodyBytes) {
      set_counted_body_bytes(body_bytes);
      if (server.counted_body_bytes > kBodyBudgetBytes) {
        return make_error(ErrorCode::kOverloaded, "the bodies of requests in progress exceed {} bytes",
                          kBodyBudgetBytes);
      }
    }
    return {};
  }

  void set_counted_body_bytes(size_t byte_count) {
    if (byte_count != counted_body_bytes_) {
      if (const auto server = server_.lock()) {
        server->counted_body_bytes += byte_count - counted_body_bytes_;
      }
      counted_body_bytes_ = byte_count;
    }
  }

  void write_response(HttpResponse response) {
    namespace http = boost::beast::http;
    set_counted_body_bytes(0);
    const bool keep_alive = parser_->is_done() && parser_->keep_alive();
    response_head_ =
        fmt::format("HTTP/1.1 {} {}\r\nContent-Type: {}\r\nConnection: {}\r\n", response.status,
                    std::string_view(http::obsolete_reason(http::int_to_status(response.status))),
                    response.content_type, keep_alive ? "keep-alive" : "close");
    append_header_lines(response_head_, response.headers, response.body.size());
    response_body_ = std::exchange(is_head_request_, false) ? "" : std::move(response.body);
    write_then(response_head_, response_body_, &HttpSession::finish_response);
  }

  void finish_response() {
    std::string().swap(response_body_);
    if (!parser_->is_done()) {
      discard_deadline_ = Clock::now() + kTransferTimeout;
      discard_input();
    } else if (parser_->keep_alive()) {
      start_request();
    }
  }

  // Closing a socket with unread input resets it, and the client would lose the error response.
  void discard_input() {
    buffer_.consume(buffer_.get_data().size());
    if (Clock::now() < discard_deadline_) {
      read_then(std::chrono::seconds(1), &HttpSession::discard_input);
    }
  }

  void read_then(Duration timeout, void (HttpSession::*next_step)()) {
    deadline_ = Clock::now() + timeout;
    stream_->read_some(buffer_.prepare_read(),
                       [self = shared_from_this(), next_step](Result<size_t> read_bytes) {
                         if (read_bytes) {
                           self->buffer_.commit_read(*read_bytes);
                           (*self.*next_step)();
                         }
                       });
  }

  void write_then(std::string_view head, std::string_view body, void (HttpSession::*next_step)()) {
    deadline_ = Clock::now() + kIdleTimeout;
    stream_->write(head, body, [self = shared_from_this(), next_step](Status status) {
      if (status) {
        (*self.*next_step)();
      }
    });
  }

  void schedule_timeout_check() {
    loop_.post_after(std::chrono::seconds(2), [weak_self = weak_from_this()] {
      const auto self = weak_self.lock();
      if (self && Clock::now() >= self->deadline_) {
        self->stream_->close();
      } else if (self) {
        self->schedule_timeout_check();
      }
    });
  }

  EventLoop& loop_;
  const size_t loop_index_;
  const std::weak_ptr<SharedState> server_;
  const std::unique_ptr<Stream> stream_;
  ReceiveBuffer buffer_;
  std::optional<HttpParser<HttpRequest>> parser_;
  std::string response_head_;
  std::string response_body_;
  TimePoint deadline_;
  TimePoint discard_deadline_;
  size_t counted_body_bytes_ = 0;
  bool has_sent_continue_ = false;
  bool is_head_request_ = false;
};

}  // namespace

struct HttpServer::State : SharedState {
  std::vector<EventLoop*> loops;
  TlsContextPointer tls;
  std::unique_ptr<Listener> listener;
};

HttpServer::HttpServer(std::vector<EventLoop*> loops, HttpHandler handler, TlsContextPointer tls)
    : state_(std::make_shared<State>()) {
  state_->loops = std::move(loops);
  state_->handler = std::move(handler);
  state_->tls = std::move(tls);
}

HttpServer::~HttpServer() = default;

Result<std::string> HttpServer::listen(const std::string& address) {
  const auto accept = [loops = state_->loops, server = std::weak_ptr<SharedState>(state_)](
                          size_t loop_index, std::unique_ptr<Stream> stream) {
    std::make_shared<HttpSession>(*loops[loop_index], loop_index, server, std::move(stream))->start();
  };
  auto listener = Listener::create(address, state_->loops, state_->tls, accept,
                                   state_->tls ? kMaxHandshakeInterval : Duration::zero());
  DRIFTLESS_RETURN_IF_ERROR(listener);
  state_->listener = std::move(*listener);
  return state_->listener->get_address();
}

}  // namespace driftless
