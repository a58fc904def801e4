#include "gateway/access/access_control.h"

#include <boost/beast/core/string.hpp>

#include "security/api_key.h"
#include "security/browser_guard.h"

namespace driftless {
namespace {

static_assert(to_underlying(Role::kRead) == proto::KEY_ROLE_READ &&
              to_underlying(Role::kAdmin) == proto::KEY_ROLE_ADMIN);

// Returns an empty view if the request has no bearer token.
std::string_view find_bearer_token(const HttpRequest& request) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view value = find_header(request.headers, "Authorization");
  return boost::beast::iequals(value.substr(0, kScheme.size()), kScheme) ? value.substr(kScheme.size()) : "";
}

}  // namespace

Result<Caller> AccessControl::authorize_request(const HttpRequest& request, Role required_role) {
  DRIFTLESS_RETURN_IF_ERROR(check_request_origin(request));
  const std::string_view secret = find_bearer_token(request);
  const auto lookup = keys_.read_table([&](const KeyTable& table) {
    return std::pair(table.get_revision() != 0, secret.empty() ? nullptr : table.find_grant(secret));
  });
  auto [has_keys, grant] = lookup.value_or(std::pair(false, nullptr));
  const bool needs_credentials = has_keys || options_.uses_tls;
  if (lookup && !needs_credentials && options_.listens_on_loopback) {
    DRIFTLESS_RETURN_IF_ERROR(check_loopback_host(request));
  }
  if (required_role == Role::kNone) {
    return Caller{};
  }
  DRIFTLESS_RETURN_IF_ERROR(lookup);
  if (!needs_credentials && secret.empty()) {
    return Caller{};
  }
  if (secret.empty() && request.has_client_certificate) {
    // No key can have this name.
    grant = std::make_shared<KeyGrant>(KeyGrant{"(member certificate)", proto::KEY_ROLE_ADMIN});
  }
  if (!grant) {
    return make_error(ErrorCode::kUnauthenticated, "{}",
                      secret.empty() ? "the request needs the header Authorization: Bearer API_KEY"
                                     : "the API key is unknown or revoked");
  }
  auto audit = std::make_shared<AuditRecord>(audit_log_, grant->name, request);
  if (const auto role = static_cast<proto::KeyRole>(required_role); grant->role < role) {
    auto error = make_error(ErrorCode::kForbidden, "API key {} has the role {}, but this request needs {}",
                            grant->name, get_role_name(grant->role), get_role_name(role));
    audit->finish(make_error_response(error.value()));
    return error;
  }
  return Caller{grant->name, grant->mandatory_filter, std::move(audit)};
}

}  // namespace driftless
