// Sends one request to interchangeable peers, in turn, until one of them answers.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "rpc/client.h"

namespace driftless {

struct HedgedRequest {
  std::vector<std::string> addresses;
  MethodId method{};
  std::string payload;
  TimePoint deadline;
  // The wait before the second peer is asked. It doubles, which limits the load when every peer is slow.
  Duration hedge_delay{};
  // Optional. Runs for each peer that fails or exceeds its hedge delay.
  Callback<void(const std::string& address)> on_unresponsive;
  // An error with this code is a peer's answer, which no other peer would change.
  std::optional<ErrorCode> final_error_code;
};

// Valid during the callback.
struct HedgedReply {
  std::string_view address;
  std::string_view payload;
};

// Thread-safe. on_reply runs once, on the client's loop, with the first success or final error, or else the
// last error.
void call_hedged(EventLoop& loop, RpcClient& client, HedgedRequest request,
                 Callback<void(Result<HedgedReply>)> on_reply);

}  // namespace driftless
