#include "rpc/hedged_call.h"

namespace driftless {
namespace {

class HedgedCall : public std::enable_shared_from_this<HedgedCall> {
 public:
  HedgedCall(EventLoop& loop, RpcClient& client, HedgedRequest request,
             Callback<void(Result<HedgedReply>)> on_reply)
      : loop_(loop), client_(client), request_(std::move(request)), on_reply_(std::move(on_reply)) {}

  void start_attempt() {
    const Duration timeout = request_.deadline - Clock::now();
    if (started_count_ == request_.addresses.size() || timeout <= Duration::zero()) {
      if (failed_count_ == started_count_) {
        std::exchange(on_reply_, nullptr)(tl::unexpected(last_error_));
      }
      return;
    }
    const size_t attempt = started_count_++;
    client_.call_serialized(request_.addresses[attempt], request_.method, request_.payload, timeout,
                            std::bind_front(&HedgedCall::receive_reply, shared_from_this(), attempt));
    loop_.post_after(request_.hedge_delay * (1 << attempt), [weak_self = weak_from_this(), attempt] {
      if (const auto self = weak_self.lock();
          self && self->on_reply_ && self->started_count_ == attempt + 1) {
        self->replace_attempt(attempt);
      }
    });
  }

 private:
  void receive_reply(size_t attempt, Result<std::string_view> payload) {
    if (on_reply_ && payload) {
      std::exchange(on_reply_, nullptr)(HedgedReply{request_.addresses[attempt], *payload});
    } else if (on_reply_ && payload.error().code == request_.final_error_code) {
      std::exchange(on_reply_, nullptr)(tl::unexpected(payload.error()));
    } else if (on_reply_) {
      ++failed_count_;
      last_error_ = payload.error();
      replace_attempt(attempt);
    }
  }

  void replace_attempt(size_t attempt) {
    if (request_.on_unresponsive) {
      request_.on_unresponsive(request_.addresses[attempt]);
    }
    start_attempt();
  }

  EventLoop& loop_;
  RpcClient& client_;
  HedgedRequest request_;
  Callback<void(Result<HedgedReply>)> on_reply_;  // Null once it has run.
  size_t started_count_ = 0;
  size_t failed_count_ = 0;
  Error last_error_{ErrorCode::kUnavailable, "no peer was asked"};
};

}  // namespace

void call_hedged(EventLoop& loop, RpcClient& client, HedgedRequest request,
                 Callback<void(Result<HedgedReply>)> on_reply) {
  loop.dispatch([call = std::make_shared<HedgedCall>(loop, client, std::move(request), std::move(on_reply))] {
    call->start_attempt();
  });
}

}  // namespace driftless
