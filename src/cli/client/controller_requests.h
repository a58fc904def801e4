// Requests that a gateway forwards to the active controller. They outlast a change of that controller.
#pragma once

#include <functional>

#include "cli/client/client_options.h"

namespace driftless {

// Sends an idempotent request, and repeats it for some seconds while no controller is available.
[[nodiscard]] Result<boost::json::object> send_command(GatewayClient& client, const HttpRequest& request);

// Polls the active controller's cluster state until is_done returns true or an error.
[[nodiscard]] Status wait_for_state(GatewayClient& client,
                                    const std::function<Result<bool>(const boost::json::object&)>& is_done);

}  // namespace driftless
