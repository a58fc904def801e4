#include "http/server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>

#include "common/limits.h"
#include "http/session.h"

namespace driftless {
namespace {

constexpr size_t kRequestBudgetBytes = 6 * kMaxRequestBodyBytes;
// The rest of the budget is for the bodies that are small, chunked or compressed.
constexpr size_t kUploadBudgetBytes = kRequestBudgetBytes - kMaxRequestBodyBytes;
constexpr size_t kResponseBudgetBytes = size_t{512} << 20;
constexpr size_t kMaxConnectionCount = 16384;
constexpr size_t kReservedDescriptorCount = 256;
constexpr std::chrono::milliseconds kTimeoutCheckInterval{500};
constexpr std::chrono::minutes kLogInterval{1};

// A TLS handshake takes a loop up to 6 ms. Unpaced, handshakes delay the requests on open
// connections, clients react by opening more connections, and the server never recovers.
constexpr Duration kMaxHandshakeInterval = std::chrono::milliseconds(40);

// Both listeners together, with their unfinished TLS handshakes, leave a quarter of the process's descriptors
// to its files and its other connections, and up to half of few.
size_t get_connection_limit(HttpListenerKind kind) {
  const size_t limit = get_descriptor_limit();
  const size_t http_count = limit - std::clamp(kReservedDescriptorCount, limit / 4, limit / 2);
  const size_t metrics_count = limit / 16;
  const size_t handshake_count = 2 * (limit / 16);  // Listener enforces a sixteenth for each port.
  return std::min(
      kind == HttpListenerKind::kMetrics ? metrics_count : http_count - metrics_count - handshake_count,
      kMaxConnectionCount);
}

// The sessions of one loop. Used on that loop's thread only.
class SessionList {
 public:
  SessionList(HttpListenerKind kind, size_t loop_count) : kind_(kind), loop_count_(loop_count) {}

  static Task<void> run_session(std::shared_ptr<SessionList> list, std::shared_ptr<HttpSession> session) {
    const auto entry = list->sessions_.insert(list->sessions_.end(), session);
    list->enforce_connection_limit();
    co_await session->serve_requests();
    list->sessions_.erase(entry);
  }

  void close_timed_out_sessions() const {
    const TimePoint now = Clock::now();
    for (const std::weak_ptr<HttpSession>& entry : sessions_) {
      if (const auto session = entry.lock(); session) {
        session->enforce_timeouts(now);
      }
    }
  }

 private:
  // Closes the session that has waited longest for its client. If all others are busy, that is the newest.
  void enforce_connection_limit() {
    const size_t connection_limit = get_connection_limit(kind_);
    if (sessions_.size() * loop_count_ <= connection_limit) {
      return;
    }
    std::ranges::min_element(sessions_, {},
                             [](const std::weak_ptr<HttpSession>& entry) {
                               const auto session = entry.lock();
                               return session ? session->get_wait_start_time() : TimePoint::max();
                             })
        ->lock()
        ->close();
    if (const TimePoint now = Clock::now(); now >= next_log_time_) {
      next_log_time_ = now + kLogInterval;
      spdlog::warn(
          "closing idle HTTP connections: the limit is {} (this port's share of the limit on open files, at "
          "most {})",
          connection_limit, kMaxConnectionCount);
    }
  }

  const HttpListenerKind kind_;
  const size_t loop_count_;
  std::list<std::weak_ptr<HttpSession>> sessions_;
  TimePoint next_log_time_;
};

}  // namespace

struct HttpServer::State : HttpService {
  std::vector<EventLoop*> loops;
  TlsContextPointer tls;
};

HttpServer::HttpServer(std::vector<EventLoop*> loops, HttpHandler handler, TlsContextPointer tls,
                       HttpHeadCheck check_head, WorkQueue* body_workers, HttpRefusalHandler refusal_handler)
    : state_(std::make_shared<State>(
          State{{std::move(handler), std::move(check_head), std::move(refusal_handler), body_workers,
                 std::make_shared<MemoryBudget>("bodies of the requests", kRequestBudgetBytes),
                 std::make_shared<MemoryBudget>("responses", kResponseBudgetBytes),
                 std::make_shared<MemoryBudget>("large bodies", kUploadBudgetBytes),
                 std::make_shared<MemoryBudget>("slow bodies", kRequestBudgetBytes / 2),
                 std::make_shared<MemoryBudget>("slow responses", kResponseBudgetBytes / 2)},
                std::move(loops),
                std::move(tls)})) {}

HttpServer::~HttpServer() = default;

Result<std::string> HttpServer::listen(const std::string& address, HttpListenerKind kind) {
  std::vector<std::shared_ptr<SessionList>> session_lists;
  for (EventLoop* loop : state_->loops) {
    session_lists.push_back(std::make_shared<SessionList>(kind, state_->loops.size()));
    loop->post_periodically(kTimeoutCheckInterval,
                            [list = session_lists.back()] { list->close_timed_out_sessions(); });
  }
  const auto accept = [session_lists, weak_state = std::weak_ptr(state_)](size_t loop_index,
                                                                          std::unique_ptr<Stream> stream) {
    if (const auto state = weak_state.lock()) {
      spawn_task(*state->loops[loop_index],
                 SessionList::run_session(session_lists[loop_index],
                                          std::make_shared<HttpSession>(state, std::move(stream))));
    }
  };
  auto listener = Listener::create(address, state_->loops, state_->tls, accept,
                                   state_->tls ? kMaxHandshakeInterval : Duration::zero());
  DRIFTLESS_RETURN_IF_ERROR(listener);
  listener_ = std::move(*listener);
  return listener_->get_address();
}

}  // namespace driftless
