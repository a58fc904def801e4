// Serves the requests of one HTTP connection, one at a time. Private to this module.
#pragma once

#include <memory>
#include <optional>
#include <stop_token>

#include "common/concurrency/coroutine.h"
#include "http/parser.h"
#include "http/server.h"
#include "http/upload_queue.h"
#include "rpc/stream.h"

namespace driftless {

// What the sessions of one server share.
struct HttpService {
  HttpHandler handler;
  HttpHeadCheck check_head;
  HttpRefusalHandler refusal_handler;
  WorkQueue* body_workers = nullptr;
  std::shared_ptr<MemoryBudget> request_budget;
  std::shared_ptr<MemoryBudget> response_budget;
  // For the whole Content-Length of each large body, whose bytes count in request_budget as they arrive.
  std::shared_ptr<MemoryBudget> upload_budget;
  // The parts of request_budget and response_budget that slow transfers may keep while others need memory.
  std::shared_ptr<MemoryBudget> slow_request_budget;
  std::shared_ptr<MemoryBudget> slow_response_budget;
  std::shared_ptr<UploadQueue> upload_queue = std::make_shared<UploadQueue>();
};

// Create it with std::make_shared, and use it on its loop's thread only.
class HttpSession : public std::enable_shared_from_this<HttpSession> {
 public:
  HttpSession(const std::shared_ptr<const HttpService>& service, std::unique_ptr<Stream> stream);

  // Returns when the connection has closed, or the service is gone.
  Task<void> serve_requests();
  // Precondition: no handler is running.
  void close();

  // Returns since when it has waited for a complete request, or for a client that has stopped reading.
  // Returns TimePoint::max() if it is serving a request.
  TimePoint get_wait_start_time() const;
  // Closes the connection if the client has made no progress for too long, or is slow and holds memory that
  // others need.
  void enforce_timeouts(TimePoint now);

 private:
  enum class Phase { kIdle, kQueued, kReceiving, kHandling, kSending, kDraining, kClosed };
  using Parser = HttpParser<HttpRequest>;

  // Returns the response that refuses the request, if any. Otherwise parser is done, or the client is gone.
  Task<std::optional<HttpResponse>> receive_request(Parser& parser);
  std::optional<HttpResponse> parse_input(Parser& parser);
  std::optional<HttpResponse> accept_head(Parser& parser);
  Task<Status> reserve_upload_memory(size_t body_bytes);
  Task<std::optional<HttpResponse>> finish_body(Parser& parser);
  Task<HttpResponse> run_handler(const HttpService& service, HttpRequest request);
  Task<HttpResponse> run_refusal_handler(const HttpRequest& head, HttpResponse refusal);
  Task<bool> send_response(HttpResponse response, bool omits_body, bool keeps_alive);
  Task<bool> write_output(std::string_view head, std::string_view body);
  // Returns false at the end of the input.
  Task<bool> read_input();
  void start_read();
  void enter_phase(Phase phase);
  void record_progress(size_t byte_count);
  // Whether the transfer in progress may keep byte_count although others need memory. If it is slow, that
  // takes room in slow_memory.
  bool try_keep_memory(size_t byte_count, MemoryReservation& slow_memory, TimePoint now) const;

  const std::weak_ptr<const HttpService> service_;
  WorkQueue* const body_workers_;
  const std::shared_ptr<Stream> stream_;
  ReceiveBuffer buffer_;
  // The beginning of a large body, whose rest is in the parser. One growing string would be copied on the
  // loop.
  std::vector<std::string> body_parts_;
  // The continuation of the read in progress, which owns it. It is null while nothing awaits that read.
  std::weak_ptr<Callback<void(bool)>> on_read_;
  std::stop_source disconnect_;
  MemoryReservation request_memory_;
  const std::shared_ptr<MemoryReservation> response_memory_;
  const std::shared_ptr<UploadQueue> upload_queue_;
  MemoryReservation upload_memory_;  // The queue owns it in Phase::kQueued.
  MemoryReservation slow_request_memory_;
  MemoryReservation slow_response_memory_;
  Phase phase_ = Phase::kIdle;
  TimePoint phase_start_time_ = Clock::now();
  TimePoint last_progress_time_;
  TimePoint slow_transfer_time_;  // Without more progress, the transfer counts as slow from then on.
};

}  // namespace driftless
