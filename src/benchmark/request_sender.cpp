#include "benchmark/request_sender.h"

#include <optional>

namespace driftless {
namespace {

using Availability = GatewayChooser::Availability;

// While all connections are busy, a hedge would only join the client's own backlog.
constexpr Duration kBacklogCheckInterval = std::chrono::milliseconds(10);

bool is_full_answer(const Result<HttpResponse>& response) {
  if (!response || response->status != 200) {
    return false;
  }
  const Result<Answer> answer = parse_answer_without_hits(response->body);
  return answer && !answer->is_partial;
}

}  // namespace

struct RequestSender::Exchange {
  struct Attempt {
    size_t gateway_index = 0;
    TimePoint start_time;
    TimePoint send_time;
    bool is_open = false;
  };

  RequestRecord& record;
  TimePoint deadline;
  bool is_search = false;
  ResponseCallback on_response;  // Null once it has run. The record is then no longer this exchange's.
  Attempt first;
  Attempt hedge;
  HttpRequest hedge_request;
  HedgePolicy::Search search;
  std::optional<Result<HttpResponse>> first_response;  // Kept until the hedge has ended.

  Attempt& get_attempt(bool is_hedge) { return is_hedge ? hedge : first; }

  void deliver_response(const Attempt& attempt, const Result<HttpResponse>& response) {
    record.gateway_index = attempt.gateway_index;
    record.send_time = attempt.send_time;
    record.reply_time = Clock::now();
    std::exchange(on_response, nullptr)(response);
  }
};

void RequestSender::send_request(RequestRecord& record, HttpRequest request, Duration timeout,
                                 ResponseCallback on_response) {
  const bool is_search = request.target == "/v1/search";
  const auto exchange =
      std::make_shared<Exchange>(Exchange{record, Clock::now() + timeout, is_search, std::move(on_response)});
  if (!is_search || hedge_policy_ == nullptr) {
    start_attempt(exchange, std::move(request), /*is_hedge=*/false);
    return;
  }
  exchange->hedge_request = request;
  const size_t gateway_index = start_attempt(exchange, std::move(request), /*is_hedge=*/false);
  exchange->search = hedge_policy_->start_search(exchange->first.start_time, gateway_index);
  schedule_hedge_check(exchange);
}

// Without any request, a gateway would never get a connection.
Availability RequestSender::get_availability(size_t gateway_index) const {
  return open_counts_[gateway_index] > 0 && clients_[gateway_index]->needs_handshake()
             ? Availability::kNeedsHandshake
             : Availability::kReady;
}

bool RequestSender::has_ready_alternative(size_t gateway_index) const {
  for (size_t index = 0; index < clients_.size(); ++index) {
    if (index != gateway_index && get_availability(index) == Availability::kReady) {
      return true;
    }
  }
  return false;
}

size_t RequestSender::start_attempt(const ExchangePointer& exchange, HttpRequest request, bool is_hedge) {
  const TimePoint now = Clock::now();
  const size_t gateway_index = chooser_.start_request(now, [&](size_t index) {
    return is_hedge && index == exchange->first.gateway_index ? Availability::kExcluded
                                                              : get_availability(index);
  });
  ++open_counts_[gateway_index];
  exchange->get_attempt(is_hedge) = {.gateway_index = gateway_index, .start_time = now, .is_open = true};
  clients_[gateway_index]->send(
      std::move(request), exchange->deadline - now,
      [this, exchange, is_hedge](Result<HttpResponse> response) {
        finish_attempt(*exchange, is_hedge, std::move(response));
      },
      [exchange, is_hedge] { exchange->get_attempt(is_hedge).send_time = Clock::now(); });
  return gateway_index;
}

// The request that loses is not cancelled, because that would close its connection.
void RequestSender::finish_attempt(Exchange& exchange, bool is_hedge, Result<HttpResponse> response) {
  const TimePoint now = Clock::now();
  Exchange::Attempt& attempt = exchange.get_attempt(is_hedge);
  attempt.is_open = false;
  --open_counts_[attempt.gateway_index];
  const bool has_failed = !response || response->status >= 500;
  chooser_.finish_request(now, attempt.gateway_index, has_failed);
  if (exchange.is_search && response && response->status == 200) {
    chooser_.record_latency(now, attempt.gateway_index, now - attempt.start_time);
  }
  if (hedge_policy_ != nullptr && response) {
    hedge_policy_->record_response(now, attempt.gateway_index, exchange.is_search && response->status == 429);
  }
  if (!exchange.on_response) {
    return;
  }
  if (is_hedge) {
    if (is_full_answer(response)) {
      exchange.deliver_response(attempt, response);
    } else if (exchange.first_response) {
      exchange.deliver_response(exchange.first, *exchange.first_response);
    }
  } else if (exchange.hedge.is_open && (has_failed || response->status == 429)) {
    exchange.first_response = std::move(response);
  } else {
    if (exchange.record.is_hedged) {
      hedge_policy_->record_lost_hedge(exchange.search);
    }
    exchange.deliver_response(attempt, response);
  }
}

void RequestSender::schedule_hedge_check(const ExchangePointer& exchange) {
  loop_.post_after(exchange->search.check_time - Clock::now(), [this, pointer = std::weak_ptr(exchange)] {
    const ExchangePointer open_exchange = pointer.lock();
    if (!open_exchange || !open_exchange->on_response) {
      return;
    }
    if (!has_ready_alternative(open_exchange->first.gateway_index)) {
      open_exchange->search.check_time = Clock::now() + kBacklogCheckInterval;
      schedule_hedge_check(open_exchange);
    } else if (hedge_policy_->try_start_hedge(Clock::now(), open_exchange->search)) {
      open_exchange->record.is_hedged = true;
      start_attempt(open_exchange, std::move(open_exchange->hedge_request), /*is_hedge=*/true);
    } else {
      schedule_hedge_check(open_exchange);
    }
  });
}

}  // namespace driftless
