#include "cli/client/controller_requests.h"

#include <thread>

#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

constexpr Duration kPollInterval = 200ms;
// Longer than a change of the active controller takes.
constexpr Duration kCommandRetryTimeout = 15s;
// A wait outlasts the restart of a gateway, or of the controllers.
constexpr Duration kStateRetryTimeout = 5min;

// Repeats the call while the gateway or the controller is unavailable.
template <typename Call>
Result<json::object> retry_while_unavailable(Duration timeout, Call call) {
  const TimePoint deadline = Clock::now() + timeout;
  while (true) {
    Result<json::object> reply = call();
    if (reply ||
        (reply.error().code != ErrorCode::kUnavailable && reply.error().code != ErrorCode::kTimeout) ||
        Clock::now() > deadline) {
      return reply;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

Result<json::object> send_command(GatewayClient& client, const HttpRequest& request) {
  return retry_while_unavailable(kCommandRetryTimeout, [&] { return client.request_json(request); });
}

Status wait_for_state(GatewayClient& client,
                      const std::function<Result<bool>(const json::object&)>& is_done) {
  const auto fetch_state = [&]() -> Result<json::object> {
    auto state = client.request_json({.target = "/v1/cluster"});
    if (state && state->at("active_controller").is_null()) {
      return make_error(ErrorCode::kUnavailable, "no controller is active");
    }
    return state;
  };
  while (true) {
    const Result<bool> result = retry_while_unavailable(kStateRetryTimeout, fetch_state).and_then(is_done);
    DRIFTLESS_RETURN_IF_ERROR(result);
    if (*result) {
      return {};
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace driftless
