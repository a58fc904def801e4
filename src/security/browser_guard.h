// Keeps foreign web pages from using a gateway through a visitor's browser.
#pragma once

#include "http/message.h"

namespace driftless {

// Refuses a request that a page of another origin has caused. allows_link exempts following a link.
[[nodiscard]] Status check_request_origin(const HttpRequest& request, bool allows_link);

// Refuses a Host header other than a loopback name. A foreign name that resolves to loopback (DNS rebinding)
// would otherwise count as the same origin.
[[nodiscard]] Status check_loopback_host(const HttpRequest& request);

}  // namespace driftless
