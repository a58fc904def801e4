#include "http/session.h"

#include <fmt/compile.h>

#include <boost/beast/core/string.hpp>
#include <boost/beast/http/status.hpp>

#include "common/concurrency/work_queue.h"
#include "common/exception_report.h"
#include "common/limits.h"
#include "http/request_body.h"

namespace driftless {
namespace {

constexpr std::chrono::minutes kIdleTimeout{10};
// Between two reads of one request, and for the unread input of a refused request.
constexpr std::chrono::seconds kReadTimeout{30};
// Without progress, while others need the memory or the descriptor of a transfer.
constexpr std::chrono::seconds kContendedTransferTimeout{2};
// A transfer is slow once it lags behind this rate by kContendedTransferTimeout.
constexpr size_t kFastTransferBytesPerSecond = size_t{512} << 10;
// Half of the timeout of the command line's requests.
constexpr std::chrono::seconds kUploadQueueTimeout{60};
// The completion of each part shows that the client still reads.
constexpr size_t kResponsePartBytes = size_t{128} << 10;
// Without it, Linux accepts the next part only once a third of a send buffer of 4 MiB is free.
constexpr int kMaxUnsentBytes = 2 * kResponsePartBytes;
// Reserved before a handler runs, so that no work starts while unread responses fill the budget.
constexpr size_t kMinResponseBytes = 1024;
constexpr size_t kMaxEarlyBodyBytes = size_t{64} << 10;
constexpr size_t kBodyPartBytes = size_t{256} << 10;
// Joining is quick, and does not wait behind decompression.
constexpr FlowId kJoiningFlow{1};
constexpr FlowId kDecompressionFlow{2};

}  // namespace

HttpSession::HttpSession(const std::shared_ptr<const HttpService>& service, std::unique_ptr<Stream> stream)
    : service_(service),
      body_workers_(service->body_workers),
      stream_(std::move(stream)),
      request_memory_(service->request_budget),
      response_memory_(std::make_shared<MemoryReservation>(service->response_budget)),
      upload_queue_(service->upload_queue),
      upload_memory_(service->upload_budget),
      slow_request_memory_(service->slow_request_budget),
      slow_response_memory_(service->slow_response_budget) {
  stream_->disable_send_timeout();
  stream_->limit_unsent_bytes(kMaxUnsentBytes);
}

Task<void> HttpSession::serve_requests() {
  for (bool keeps_alive = true; keeps_alive;) {
    Parser parser(kMaxRequestBodyBytes);
    std::optional<HttpResponse> response = co_await receive_request(parser);
    if (service_.expired() || (!response && !parser.is_done())) {
      break;
    }
    const bool omits_body = parser.get_message().method == "HEAD";
    if (omits_body) {
      parser.get_message().method = "GET";
    }
    if (!response &&
        (!body_parts_.empty() || is_encoded_body(parser.get_message().headers, parser.get_message().body))) {
      response = co_await finish_body(parser);
    }
    body_parts_.clear();
    if (HttpRequest request = std::move(parser.get_message()); !response) {
      std::shared_ptr<const HttpService> service = service_.lock();
      if (!service) {
        break;
      }
      try {
        Task<HttpResponse> handler = run_handler(*std::exchange(service, nullptr), std::move(request));
        response = co_await std::move(handler);
      } catch (const std::exception& exception) {
        response = make_error_response(report_exception(exception));
      }
      // The responses of one iteration of the loop are then sent in succession, which saves wake-ups and
      // cache misses.
      co_await yield_to_loop();
    } else {
      Task<HttpResponse> handler = run_refusal_handler(request, std::move(*response));
      response = co_await std::move(handler);
    }
    request_memory_.resize(0);
    upload_memory_.resize(0);
    keeps_alive = parser.is_done() && parser.is_persistent();
    bool is_open = co_await send_response(std::move(*response), omits_body, keeps_alive);
    keeps_alive = keeps_alive && is_open;
    if (!parser.is_done()) {
      // Closing a socket with unread input resets it, and the client would lose the error response.
      enter_phase(Phase::kDraining);
      while (is_open) {
        buffer_.consume(buffer_.get_data().size());
        is_open = co_await read_input();
      }
    }
  }
  close();
}

Task<std::optional<HttpResponse>> HttpSession::receive_request(Parser& parser) {
  enter_phase(Phase::kIdle);
  bool has_started_body = false;
  for (bool is_open = true; is_open;) {
    if (std::optional<HttpResponse> refusal = parse_input(parser); refusal || parser.is_done()) {
      co_return refusal;
    }
    if (phase_ == Phase::kIdle && parser.got_some()) {
      enter_phase(Phase::kReceiving);
    }
    const bool starts_body = parser.is_header_done() && !std::exchange(has_started_body, true);
    if (starts_body && parser.content_length().value_or(0) > kMaxJsonBodyBytes) {
      if (const Status status = co_await reserve_upload_memory(*parser.content_length()); !status) {
        co_return make_error_response(status.error());
      }
    }
    if (starts_body &&
        boost::beast::iequals(find_header(parser.get_message().headers, "Expect"), "100-continue")) {
      is_open = co_await write_output("HTTP/1.1 100 Continue\r\n\r\n", "");
    } else {
      is_open = co_await read_input();
    }
  }
  co_return std::nullopt;
}

std::optional<HttpResponse> HttpSession::parse_input(Parser& parser) {
  if (!parser.is_header_done()) {
    if (const Status status = parser.consume_head(buffer_); !status) {
      return make_error_response(status.error());
    }
    if (!parser.is_header_done()) {
      return std::nullopt;
    }
    if (std::optional<HttpResponse> refusal = accept_head(parser)) {
      std::ignore = parser.consume(buffer_);  // If the whole body has arrived, the connection stays usable.
      return refusal;
    }
  }
  const Status status =
      parser.consume(buffer_)
          .and_then([&] { return request_memory_.try_resize(parser.get_body_bytes()); })
          .and_then([&] { return response_memory_->try_resize(parser.is_done() ? kMinResponseBytes : 0); });
  if (std::string& body = parser.get_message().body; body.size() >= kBodyPartBytes) {
    body_parts_.push_back(body);  // The copy has no spare capacity.
    body.clear();
  }
  return status ? std::nullopt : std::optional(make_error_response(status.error()));
}

std::optional<HttpResponse> HttpSession::accept_head(Parser& parser) {
  HttpRequest& request = parser.get_message();
  request.client_certificate = stream_->get_peer_certificate();
  request.connection = stream_;
  request.disconnect = disconnect_.get_token();
  request.response_memory = response_memory_;
  // RFC 9110, section 14.5: the part would otherwise be stored as the whole.
  if (!find_header(request.headers, "Content-Range").empty()) {
    return make_error_response(
        {ErrorCode::kInvalidArgument, "Content-Range is not supported: send the whole body"});
  }
  const auto service = service_.lock();
  if (!service || !service->check_head || parser.is_done()) {
    return std::nullopt;
  }
  if (const auto body_bytes = parser.content_length();
      body_bytes && *body_bytes <= std::min(buffer_.get_data().size(), kMaxEarlyBodyBytes) &&
      !is_encoded_body(request.headers, buffer_.get_data().substr(0, *body_bytes))) {
    std::ignore = parser.consume(buffer_);  // Only a chunked body or one above its limit can fail.
  }
  tl::expected<size_t, HttpResponse> max_body_bytes = service->check_head(request);
  if (!max_body_bytes) {
    return std::move(max_body_bytes.error());
  }
  const Status status = parser.limit_body(*max_body_bytes);
  return status ? std::nullopt : std::optional(make_error_response(status.error()));
}

Task<Status> HttpSession::reserve_upload_memory(size_t body_bytes) {
  enter_phase(Phase::kQueued);
  Task<Status> reservation = upload_queue_->reserve_memory(
      upload_memory_, body_bytes, kUploadQueueTimeout,
      [this] { return phase_ == Phase::kClosed || stream_->has_peer_closed(); });
  Status status = co_await std::move(reservation);
  enter_phase(Phase::kReceiving);
  co_return status;
}

Task<std::optional<HttpResponse>> HttpSession::finish_body(Parser& parser) {
  enter_phase(Phase::kHandling);
  HttpRequest& request = parser.get_message();
  body_parts_.push_back(std::exchange(request.body, {}));
  const FlowId flow =
      is_encoded_body(request.headers, body_parts_.front()) ? kDecompressionFlow : kJoiningFlow;
  co_return co_await run_in_flow(body_workers_, flow, [&] {
    return assemble_body(request, std::exchange(body_parts_, {}), parser.get_max_body_bytes(),
                         request_memory_);
  });
}

Task<HttpResponse> HttpSession::run_handler(const HttpService& service, HttpRequest request) {
  enter_phase(Phase::kHandling);
  // This read notices a disconnect. Behind a pipelined request it would let the buffer grow without limit.
  if (buffer_.get_data().empty()) {
    start_read();
  }
  return service.handler(std::move(request));
}

Task<HttpResponse> HttpSession::run_refusal_handler(const HttpRequest& head, HttpResponse refusal) {
  enter_phase(Phase::kHandling);
  const auto service = service_.lock();
  return service && service->refusal_handler ? service->refusal_handler(head, std::move(refusal))
                                             : make_ready_task(std::move(refusal));
}

Task<bool> HttpSession::send_response(HttpResponse response, bool omits_body, bool keeps_alive) {
  namespace http = boost::beast::http;
  enter_phase(Phase::kSending);
  std::string head =
      fmt::format(FMT_COMPILE("HTTP/1.1 {} {}\r\nContent-Type: {}\r\nConnection: {}\r\n"), response.status,
                  std::string_view(http::obsolete_reason(http::int_to_status(response.status))),
                  response.content_type, keeps_alive ? "keep-alive" : "close");
  append_header_lines(head, response.headers, response.body.size());
  response_memory_->resize(response.body.size());
  std::string_view body = omits_body ? std::string_view() : response.body;
  bool is_written = true;
  for (; is_written && (!head.empty() || !body.empty()); head.clear()) {
    const std::string_view part = body.substr(0, kResponsePartBytes);
    body.remove_prefix(part.size());
    is_written = co_await write_output(head, part);
    record_progress(part.size());
  }
  response_memory_->resize(0);
  co_return is_written;
}

Task<bool> HttpSession::write_output(std::string_view head, std::string_view body) {
  return await_loop_callback<bool>([this, head, body](auto on_written) {
    stream_->write(head, body, [on_written = std::move(on_written)](const Status& status) mutable {
      on_written(status.has_value());
    });
  });
}

Task<bool> HttpSession::read_input() {
  if (disconnect_.stop_requested()) {
    return make_ready_task(false);
  }
  return await_loop_callback<bool>([this](Callback<void(bool)> on_read) {
    start_read();
    *on_read_.lock() = std::move(on_read);
  });
}

void HttpSession::start_read() {
  if (!on_read_.expired()) {
    return;
  }
  auto on_read = std::make_shared<Callback<void(bool)>>();
  on_read_ = on_read;
  stream_->read_some(buffer_.prepare_read(),
                     [self = shared_from_this(), on_read = std::move(on_read)](Result<size_t> read_bytes) {
                       self->on_read_.reset();
                       if (read_bytes) {
                         self->buffer_.commit_read(*read_bytes);
                         self->record_progress(*read_bytes);
                       } else {
                         self->disconnect_.request_stop();
                       }
                       if (*on_read) {
                         (*on_read)(read_bytes.has_value());
                       }
                     });
}

void HttpSession::enter_phase(Phase phase) {
  if (phase_ != Phase::kClosed) {
    phase_ = phase;
    phase_start_time_ = last_progress_time_ = Clock::now();
    slow_transfer_time_ = phase_start_time_ + kContendedTransferTimeout;
  }
  for (MemoryReservation* memory : {&slow_request_memory_, &slow_response_memory_}) {
    if (memory->get_byte_count() != 0) {
      memory->resize(0);
    }
  }
}

void HttpSession::record_progress(size_t byte_count) {
  last_progress_time_ = Clock::now();
  const Duration credit = Duration(std::chrono::seconds(byte_count)) / kFastTransferBytesPerSecond;
  slow_transfer_time_ = std::min<TimePoint>(std::max(slow_transfer_time_, last_progress_time_) + credit,
                                            last_progress_time_ + kContendedTransferTimeout);
}

bool HttpSession::try_keep_memory(size_t byte_count, MemoryReservation& slow_memory, TimePoint now) const {
  return byte_count == 0 || now < slow_transfer_time_ ||
         (now - last_progress_time_ < kContendedTransferTimeout && slow_memory.try_resize(byte_count));
}

TimePoint HttpSession::get_wait_start_time() const {
  if (phase_ == Phase::kSending) {
    return Clock::now() - last_progress_time_ >= kContendedTransferTimeout ? last_progress_time_
                                                                           : TimePoint::max();
  }
  return phase_ == Phase::kHandling || phase_ == Phase::kClosed ? TimePoint::max() : phase_start_time_;
}

void HttpSession::enforce_timeouts(TimePoint now) {
  const Duration elapsed = now - phase_start_time_;
  bool has_timed_out = false;
  switch (phase_) {
    case Phase::kIdle:
      has_timed_out = elapsed >= kIdleTimeout;
      break;
    case Phase::kReceiving: {
      const size_t upload_bytes = upload_memory_.get_byte_count();
      const bool is_contended = request_memory_.get_budget().is_under_pressure() ||
                                (upload_bytes != 0 && upload_queue_->has_waiters());
      has_timed_out =
          now - last_progress_time_ >= kReadTimeout ||
          (is_contended && !try_keep_memory(std::max(upload_bytes, request_memory_.get_byte_count()),
                                            slow_request_memory_, now));
      break;
    }
    case Phase::kSending:
      has_timed_out = elapsed >= kIdleTimeout ||
                      (response_memory_->get_budget().is_under_pressure() &&
                       !try_keep_memory(response_memory_->get_byte_count(), slow_response_memory_, now));
      break;
    case Phase::kDraining:
      has_timed_out = elapsed >= kReadTimeout || now - last_progress_time_ >= kContendedTransferTimeout;
      break;
    case Phase::kQueued:
    case Phase::kHandling:
    case Phase::kClosed:
      break;
  }
  if (has_timed_out) {
    close();
  }
}

void HttpSession::close() {
  phase_ = Phase::kClosed;
  stream_->close();
  request_memory_.resize(0);
  response_memory_->resize(0);
}

}  // namespace driftless
