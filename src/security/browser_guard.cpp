#include "security/browser_guard.h"

#include "common/text.h"
#include "rpc/stream.h"

namespace driftless {

Status check_request_origin(const HttpRequest& request, bool allows_link) {
  const std::string_view origin = find_header(request.headers, "Origin");
  const std::string_view site = find_header(request.headers, "Sec-Fetch-Site");
  const size_t scheme_end = origin.find("://");
  // Sec-Fetch-Site stays right behind a proxy that rewrites Host. Older browsers send only Origin.
  const bool is_same_origin =
      site.empty() ? origin.empty() || (scheme_end != std::string_view::npos &&
                                        origin.substr(scheme_end + 3) == find_header(request.headers, "Host"))
                   : site == "same-origin" || site == "none";
  const bool is_link =
      request.method == "GET" && find_header(request.headers, "Sec-Fetch-Dest") == "document";
  if (is_same_origin || (allows_link && is_link)) {
    return {};
  }
  return make_error(ErrorCode::kForbidden,
                    "requests from pages of another origin are refused: Origin is \"{}\"",
                    abbreviate_text(origin, 80));
}

Status check_loopback_host(const HttpRequest& request) {
  const std::string host(find_header(request.headers, "Host"));
  const auto address = split_address(host).or_else([&](const Error&) { return split_address(host + ":80"); });
  if (host.empty() || (address && is_loopback_host(address->host))) {
    return {};
  }
  return make_error(
      ErrorCode::kForbidden,
      "Host is \"{}\", but a loopback gateway without API keys accepts only localhost and loopback addresses",
      abbreviate_text(host, 80));
}

}  // namespace driftless
