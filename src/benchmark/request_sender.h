// Sends the requests of one of the load generator's threads, each to the gateway that is expected to be
// fastest.
#pragma once

#include <memory>
#include <vector>

#include "benchmark/gateway_chooser.h"
#include "benchmark/hedge_policy.h"
#include "benchmark/records.h"
#include "http/client.h"

namespace driftless {

// Use it on its loop's thread, and destroy it after the loop has stopped.
class RequestSender {
 public:
  using ResponseCallback = Callback<void(const Result<HttpResponse>&)>;

  // clients has one element for each gateway. Without hedge_policy, no search is hedged.
  RequestSender(EventLoop& loop, std::vector<std::unique_ptr<HttpClient>> clients, GatewayChooser& chooser,
                HedgePolicy* hedge_policy)
      : loop_(loop),
        clients_(std::move(clients)),
        chooser_(chooser),
        hedge_policy_(hedge_policy),
        open_counts_(clients_.size()) {}

  // Thread-safe.
  HttpClient& get_client(size_t gateway_index) const { return *clients_[gateway_index]; }

  // Completes the record, except for its outcome, and then runs on_response once. A hedged search gets the
  // hedge's response if that is a full answer and arrives first, or if the first request fails meanwhile.
  void send_request(RequestRecord& record, HttpRequest request, Duration timeout,
                    ResponseCallback on_response);

 private:
  struct Exchange;
  using ExchangePointer = std::shared_ptr<Exchange>;

  GatewayChooser::Availability get_availability(size_t gateway_index) const;
  bool has_ready_alternative(size_t gateway_index) const;
  // Returns the gateway's index.
  size_t start_attempt(const ExchangePointer& exchange, HttpRequest request, bool is_hedge);
  void finish_attempt(Exchange& exchange, bool is_hedge, Result<HttpResponse> response);
  void schedule_hedge_check(const ExchangePointer& exchange);

  EventLoop& loop_;
  const std::vector<std::unique_ptr<HttpClient>> clients_;
  GatewayChooser& chooser_;
  HedgePolicy* const hedge_policy_;
  std::vector<size_t> open_counts_;  // The requests of this thread to each gateway.
};

}  // namespace driftless
