#include "http/client.h"

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/url/parse.hpp>
#include <deque>
#include <latch>
#include <optional>

#include "common/concurrency/blocking.h"
#include "http/parser.h"
#include "rpc/stream.h"

namespace driftless {
namespace {

constexpr size_t kMaxResponseBodyBytes = size_t{1} << 30;

// Well below the idle timeouts of servers, so that a request never meets a connection being closed.
constexpr auto kMaxIdleTime = std::chrono::seconds(30);
constexpr auto kMaxPreopenedIdleTime = std::chrono::minutes(5);  // Half of a gateway's.

using ResponseCallback = Callback<void(Result<HttpResponse>)>;

// If every request without an idle connection started a handshake, a burst would cause more delay, and so
// more handshakes. The requests beyond this count wait for whichever comes first: an idle connection or a
// turn.
constexpr size_t kMaxHandshakeCount = 4;
// A handshake can block the loop for 3 ms, in which many open connections would serve a backlog sooner.
constexpr size_t kMaxPreopenedHandshakeCount = 1;

struct PendingRequest {
  HttpRequest request;
  TimePoint deadline;
  ResponseCallback on_response;
  Callback<void()> on_sending;
};

class HttpConnection;

// Used on the loop's thread only, except for is_shut_down.
struct ConnectionPool {
  EventLoop& loop;
  std::string address;
  std::string path_prefix;
  TlsContextPointer tls;
  HttpHeaders default_headers;
  std::vector<std::weak_ptr<HttpConnection>> idle_connections;  // Most recently used last.
  std::deque<PendingRequest> pending_requests;
  size_t connecting_count = 0;
  size_t max_handshake_count = kMaxHandshakeCount;
  Duration max_idle_time = kMaxIdleTime;
  std::optional<HttpRequest> opening_request;  // For each spare connection. Set by open_connections().
  std::atomic<bool> is_shut_down = false;
};

void start_pending_requests(const std::shared_ptr<ConnectionPool>& pool);

// A read is always in progress: it keeps the object alive, and notices when the server closes an idle
// connection.
class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  explicit HttpConnection(std::shared_ptr<ConnectionPool> pool)
      : pool_(std::move(pool)), timer_(pool_->loop.get_context()) {}

  bool is_open() const { return !is_closed_; }

  void start_request(PendingRequest pending) {
    HttpRequest& request = pending.request;
    head_ = fmt::format("{} {}{} HTTP/1.1\r\nHost: {}\r\n", request.method, pool_->path_prefix,
                        request.target, pool_->address);
    request.headers.insert(request.headers.end(), pool_->default_headers.begin(),
                           pool_->default_headers.end());
    append_header_lines(head_, request.headers, request.body.size());
    body_ = std::move(request.body);
    on_response_ = std::move(pending.on_response);
    on_sending_ = std::move(pending.on_sending);
    parser_.emplace(kMaxResponseBodyBytes);
    set_deadline(pending.deadline);
    if (stream_) {
      write_request();
      return;
    }
    ++pool_->connecting_count;
    connect_stream(pool_->loop, pool_->address, pool_->tls,
                   [self = shared_from_this()](Result<std::unique_ptr<Stream>> stream) {
                     if (!stream) {
                       self->close(stream.error());
                     } else if (self->is_open()) {
                       self->stream_ = std::move(*stream);
                       self->write_request();
                       self->read_response();
                     }
                     --self->pool_->connecting_count;
                     start_pending_requests(self->pool_);
                   });
  }

  // Fails the request in progress, if any.
  void close(const Error& reason) {
    is_closed_ = true;
    timer_.cancel();
    if (stream_) {
      stream_->close();
    }
    const auto code = reason.code == ErrorCode::kTimeout ? reason.code : ErrorCode::kUnavailable;
    deliver_response(make_error(code, "request to {} failed: {}", pool_->address, reason.message));
  }

 private:
  void set_deadline(TimePoint deadline) {
    timer_.expires_at(deadline);
    timer_.async_wait([self = shared_from_this()](boost::system::error_code error) {
      if (!error && self->timer_.expiry() <= Clock::now()) {
        self->close({ErrorCode::kTimeout, "no response before the deadline"});
      }
    });
  }

  void write_request() {
    if (auto on_sending = std::exchange(on_sending_, nullptr)) {
      on_sending();
    }
    is_writing_ = true;
    // The kernel would otherwise retransmit an abandoned request, which could undo a later one.
    stream_->set_reset_on_close(true);
    // After a failed write, the read delivers the server's early response or the error.
    stream_->write(head_, body_, [self = shared_from_this()](Status status) {
      self->is_writing_ = !status;
      std::string().swap(self->body_);
    });
  }

  void read_response() {
    stream_->read_some(buffer_.prepare_read(), [self = shared_from_this()](Result<size_t> read_bytes) {
      const Status status =
          read_bytes.and_then([&](size_t byte_count) { return self->parse_response(byte_count); });
      if (!status) {
        self->close(status.error());
      } else if (self->is_open()) {
        self->read_response();
      }
    });
  }

  Status parse_response(size_t read_bytes) {
    if (!on_response_) {
      return make_error(ErrorCode::kUnavailable, "the server sent data without a request");
    }
    buffer_.commit_read(read_bytes);
    DRIFTLESS_RETURN_IF_ERROR(parser_->consume(buffer_));
    if (!parser_->is_done()) {
      return {};
    }
    stream_->set_reset_on_close(false);
    HttpResponse response = std::move(parser_->get_message());
    response.content_type = find_header(response.headers, "Content-Type");
    const bool is_reusable = parser_->is_persistent() && !is_writing_ && !pool_->is_shut_down;
    if (is_reusable) {
      set_deadline(Clock::now() + pool_->max_idle_time);
      pool_->idle_connections.push_back(weak_from_this());
    }
    deliver_response(std::move(response));
    start_pending_requests(pool_);
    return is_reusable ? Status() : make_error(ErrorCode::kUnavailable, "the connection is not reusable");
  }

  void deliver_response(Result<HttpResponse> response) {
    auto on_response = std::exchange(on_response_, nullptr);
    if (on_response && !pool_->is_shut_down) {
      on_response(std::move(response));
    }
  }

  const std::shared_ptr<ConnectionPool> pool_;
  boost::asio::steady_timer timer_;
  std::unique_ptr<Stream> stream_;
  ReceiveBuffer buffer_;
  std::optional<HttpParser<HttpResponse>> parser_;
  std::string head_;
  std::string body_;
  ResponseCallback on_response_;
  Callback<void()> on_sending_;
  bool is_writing_ = false;
  bool is_closed_ = false;
};

// Returns the most recently used one, or null. It drops the closed ones before that.
std::shared_ptr<HttpConnection> find_idle_connection(ConnectionPool& pool) {
  for (; !pool.idle_connections.empty(); pool.idle_connections.pop_back()) {
    if (auto connection = pool.idle_connections.back().lock(); connection && connection->is_open()) {
      return connection;
    }
  }
  return nullptr;
}

std::shared_ptr<HttpConnection> take_idle_connection(ConnectionPool& pool) {
  auto connection = find_idle_connection(pool);
  if (connection) {
    pool.idle_connections.pop_back();
  }
  return connection;
}

void open_spare_connection(const std::shared_ptr<ConnectionPool>& pool) {
  if (pool->opening_request && !find_idle_connection(*pool) && pool->connecting_count == 0) {
    std::make_shared<HttpConnection>(pool)->start_request({*pool->opening_request,
                                                           Clock::now() + kMaxIdleTime,
                                                           [](const Result<HttpResponse>& /*response*/) {}});
  }
}

void start_pending_requests(const std::shared_ptr<ConnectionPool>& pool) {
  while (!pool->pending_requests.empty() && !pool->is_shut_down) {
    auto connection = take_idle_connection(*pool);
    if (!connection && pool->tls && pool->connecting_count >= pool->max_handshake_count) {
      return;
    }
    PendingRequest pending = std::move(pool->pending_requests.front());
    pool->pending_requests.pop_front();
    connection = connection ? connection : std::make_shared<HttpConnection>(pool);
    connection->start_request(std::move(pending));
  }
}

}  // namespace

struct HttpClient::Pool : ConnectionPool {
  explicit Pool(EventLoop& event_loop) : ConnectionPool{event_loop} {}
};

Result<std::unique_ptr<HttpClient>> HttpClient::create(EventLoop& loop, const std::string& url,
                                                       TlsContextPointer tls, HttpHeaders default_headers) {
  const auto parts = boost::urls::parse_uri(url);
  if (!parts || (parts->scheme() != "http" && parts->scheme() != "https") || parts->encoded_host().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "url must be http://HOST:PORT or https://HOST:PORT, got \"{}\"", url);
  }
  const bool uses_tls = parts->scheme() == "https";
  if (uses_tls && !tls) {
    return make_error(ErrorCode::kInvalidArgument, "url \"{}\" needs TLS certificates", url);
  }
  const std::string_view default_port = uses_tls ? "443" : "80";
  auto pool = std::make_shared<Pool>(loop);
  pool->address = fmt::format("{}:{}", std::string_view(parts->encoded_host()),
                              parts->has_port() ? std::string_view(parts->port()) : default_port);
  pool->path_prefix = std::string_view(parts->encoded_path());
  pool->path_prefix.erase(pool->path_prefix.find_last_not_of('/') + 1);
  pool->tls = uses_tls ? std::move(tls) : nullptr;
  pool->default_headers = std::move(default_headers);
  return std::unique_ptr<HttpClient>(new HttpClient(std::move(pool)));
}

HttpClient::HttpClient(std::shared_ptr<Pool> pool) : pool_(std::move(pool)) {}

HttpClient::~HttpClient() {
  pool_->is_shut_down = true;
  pool_->loop.post([pool = pool_] {
    while (const auto connection = take_idle_connection(*pool)) {
      connection->close({ErrorCode::kUnavailable, "client shut down"});
    }
  });
}

void HttpClient::send(HttpRequest request, Duration timeout, ResponseCallback on_response,
                      Callback<void()> on_sending) {
  pool_->loop.dispatch([pool = pool_, request = std::move(request), deadline = Clock::now() + timeout,
                        on_response = std::move(on_response), on_sending = std::move(on_sending)]() mutable {
    pool->pending_requests.push_back(
        {std::move(request), deadline, std::move(on_response), std::move(on_sending)});
    start_pending_requests(pool);
    open_spare_connection(pool);
  });
}

void HttpClient::open_connections(const HttpRequest& request, size_t connection_count, Duration timeout) {
  const auto unanswered = std::make_shared<std::latch>(static_cast<ptrdiff_t>(connection_count));
  pool_->loop.post([pool = pool_, request, connection_count, deadline = Clock::now() + timeout, unanswered] {
    pool->max_idle_time = kMaxPreopenedIdleTime;
    pool->max_handshake_count = kMaxPreopenedHandshakeCount;
    pool->opening_request = request;
    for (size_t index = 0; index < connection_count; ++index) {
      std::make_shared<HttpConnection>(pool)->start_request(
          {request, deadline,
           [unanswered](const Result<HttpResponse>& /*response*/) { unanswered->count_down(); }});
    }
  });
  unanswered->wait();
}

bool HttpClient::needs_handshake() {
  return pool_->tls && !find_idle_connection(*pool_);
}

Result<HttpResponse> HttpClient::send_blocking(HttpRequest request, Duration timeout) {
  return wait_for_result<HttpResponse>(timeout, [&](ResponseCallback on_response) {
    send(std::move(request), timeout, std::move(on_response));
  });
}

}  // namespace driftless
