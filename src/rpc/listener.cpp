#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <map>

#include "common/concurrency/thread_pool.h"
#include "rpc/socket_stream.h"

namespace driftless {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using SystemError = boost::system::error_code;

constexpr int kAcceptBurstCount = 2;
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(50);
constexpr auto kAcceptErrorLogInterval = std::chrono::seconds(10);
constexpr size_t kMaxHandshakeCount = 4096;

// The unfinished TLS handshakes of one loop. Anybody can start one, so they may take only a small share of
// the descriptors: beyond it, the oldest is closed.
class HandshakeList : public std::enable_shared_from_this<HandshakeList> {
 public:
  explicit HandshakeList(size_t loop_count) : loop_count_(loop_count) {}

  void open_connection(tcp::socket socket, const TlsContextPointer& tls,
                       Callback<void(std::unique_ptr<Stream>)> on_opened) {
    const uint64_t number = ++connection_count_;
    auto finish_handshake = [self = shared_from_this(), number, on_opened = std::move(on_opened)](
                                Result<std::unique_ptr<Stream>> stream) mutable {
      self->streams_.erase(number);
      if (stream) {
        on_opened(std::move(*stream));
      }
    };
    if (Stream* stream = open_stream(std::move(socket), tls, "", std::move(finish_handshake))) {
      streams_.emplace(number, stream);
    }
    if (streams_.size() > 1 &&
        streams_.size() * loop_count_ > std::min(get_descriptor_limit() / 16, kMaxHandshakeCount)) {
      streams_.extract(streams_.begin()).mapped()->close();
    }
  }

 private:
  const size_t loop_count_;
  uint64_t connection_count_ = 0;
  std::map<uint64_t, Stream*> streams_;  // In the order of their arrival.
};

// Runs on loops[0].
struct AcceptLoop : std::enable_shared_from_this<AcceptLoop> {
  AcceptLoop(std::vector<EventLoop*> event_loops, TlsContextPointer tls_context,
             Listener::Acceptor on_accepted)
      : loops(std::move(event_loops)),
        tls(std::move(tls_context)),
        acceptor(std::move(on_accepted)),
        socket(loops[0]->get_context()) {
    std::ranges::generate(handshakes, [this] { return std::make_shared<HandshakeList>(loops.size()); });
  }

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
                                         handshakes = self->handshakes[loop_index],
                                         peer = std::move(peer)]() mutable {
        handshakes->open_connection(std::move(peer), tls, std::bind_front(acceptor, loop_index));
      });
      self->schedule_accept();
    });
  }

  std::vector<EventLoop*> loops;
  TlsContextPointer tls;
  Listener::Acceptor acceptor;
  tcp::acceptor socket;
  std::vector<std::shared_ptr<HandshakeList>> handshakes{loops.size()};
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

size_t get_descriptor_limit() {
  rlimit open_files{};
  getrlimit(RLIMIT_NOFILE, &open_files);
  return open_files.rlim_cur;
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
