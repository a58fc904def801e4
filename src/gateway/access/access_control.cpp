#include "gateway/access/access_control.h"

#include <boost/beast/core/string.hpp>

#include "access/wall_guard.h"
#include "access/wall_reference.h"
#include "common/cluster_version.h"
#include "gateway/access/provider_file.h"
#include "gateway/write/write_batch.h"
#include "security/api_key.h"
#include "security/browser_guard.h"

namespace driftless {
namespace {

static_assert(to_underlying(Role::kRead) == proto::KEY_ROLE_READ &&
              to_underlying(Role::kAdmin) == proto::KEY_ROLE_ADMIN);

constexpr Duration kReadAuditTimeout = std::chrono::seconds(3);

// Returns an empty view if the request has no bearer token.
std::string_view find_bearer_token(const HttpRequest& request) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view value = find_header(request.headers, "Authorization");
  return boost::beast::iequals(value.substr(0, kScheme.size()), kScheme) ? value.substr(kScheme.size()) : "";
}

std::string_view get_path(const HttpRequest& request) {
  return std::string_view(request.target).substr(0, request.target.find('?'));
}

// What an operator needs in order to see that most nodes are gone, and to remove them. It returns no passage.
bool is_recovery_request(const HttpRequest& request) {
  const std::string_view path = get_path(request);
  return path == "/v1/cluster" || path == "/v1/incidents" || path == "/metrics" ||
         path.starts_with("/v1/nodes/") || path.starts_with("/v1/drains/");
}

// With a provider or a named wall, these are all that a cluster without keys allows a request without
// credentials. None returns a wall or a passage.
bool is_setup_request(const HttpRequest& request) {
  const std::string_view path = get_path(request);
  return is_recovery_request(request) || path == "/v1/keys" || path == "/v1/import/keys";
}

Status check_no_walls(const KeyCache& keys) {
  if (keys.get_named_walls()->has_active_wall()) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the cluster has walls, so the request needs the header Authorization: sign in, or "
                      "create an admin key");
  }
  return {};
}

// A node of cluster version 1 may not know that a wall which denies a group also denies an unknown one.
Result<std::shared_ptr<const KeyGrant>> check_groups_known(const KeyCache& keys, const TokenRules& rules,
                                                           std::shared_ptr<const KeyGrant> grant) {
  if (!has_cluster_version(ClusterVersion::kRelease040) &&
      grant->viewer->principals.back() == kUnknownGroupPrincipal &&
      keys.get_named_walls()->may_exclude_viewer(
          {{std::string(kUnknownGroupPrincipal)}, /*is_admin=*/true})) {
    return make_error(
        ErrorCode::kUnauthenticated,
        "the token lacks the claim \"{}\", and a wall denies a group: have the provider send that "
        "claim, or finalize the upgrade",
        rules.groups_claim);
  }
  return grant;
}

// Such a node also ignores aliases.
Result<std::shared_ptr<const KeyGrant>> check_aliases_known(const KeyCache& keys,
                                                            std::shared_ptr<const KeyGrant> grant) {
  if (has_cluster_version(ClusterVersion::kRelease040)) {
    return grant;
  }
  Viewer aliases{.is_admin = true};
  Viewer others{.is_admin = true};
  for (const std::string& principal : grant->viewer->principals) {
    (principal.starts_with(kAliasMark) ? aliases : others).principals.push_back(principal);
  }
  bool is_denied_by_alias = false;
  if (const WallIndexPointer walls = keys.get_named_walls(); walls->may_exclude_viewer(aliases)) {
    walls->visit_records([&](const NamedWall& wall) {
      is_denied_by_alias |=
          !wall.get_record().is_deleted() && wall.excludes_viewer(aliases) && !wall.excludes_viewer(others);
    });
  }
  if (is_denied_by_alias) {
    return make_error(
        ErrorCode::kUnauthenticated,
        "a wall denies this user by a name other than the token's subject: have it deny {} too, or "
        "finalize the upgrade",
        grant->name);
  }
  return grant;
}

// No key can have these names.
std::shared_ptr<const KeyGrant> make_certificate_grant(const HttpRequest& request) {
  if (request.client_certificate == PeerCertificate::kMember) {
    return std::make_shared<KeyGrant>(KeyGrant{"(member certificate)", proto::KEY_ROLE_ADMIN});
  }
  return std::make_shared<KeyGrant>(KeyGrant{"(metrics certificate)", get_path(request) == "/metrics"
                                                                          ? proto::KEY_ROLE_READ
                                                                          : proto::KEY_ROLE_NONE});
}

// key_name is empty for a request that began before the first key existed.
Status check_key(const KeyCache& keys, const std::string& key_name) {
  const Result<bool> is_accepted =
      keys.read_table([&](const KeyTable& table) { return table.accepts_caller(key_name); });
  DRIFTLESS_RETURN_IF_ERROR(is_accepted);
  if (!*is_accepted) {
    return make_error(ErrorCode::kUnauthenticated, "{} while the request ran",
                      key_name.empty() ? "the first API key was created" : "the API key was revoked");
  }
  return {};
}

Status check_anonymous_access(const KeyCache& keys, bool is_setup) {
  DRIFTLESS_RETURN_IF_ERROR(check_key(keys, ""));
  return is_setup ? Status() : check_no_walls(keys);
}

bool are_walls_outdated(const KeyCache& keys, const std::shared_ptr<const Viewer>& viewer,
                        const WallIndexPointer& walls) {
  return has_stricter_wall(*viewer, *walls, *keys.get_named_walls());
}

// The nodes have applied `walls`, so the answer may have a passage that was written behind a later one. The
// lease comes first, because only with it has the gateway every acknowledged wall.
Status check_read(const KeyCache& keys, const std::shared_ptr<const KeyGrant>& grant,
                  const WallIndexPointer& walls) {
  DRIFTLESS_RETURN_IF_ERROR(check_key(keys, grant->name));
  if (are_walls_outdated(keys, grant->viewer, walls)) {
    return make_error(ErrorCode::kUnavailable, "the walls changed while the request ran: repeat it");
  }
  return {};
}

Status check_walls(const KeyCache& keys, const std::shared_ptr<WallGuard>& guard, bool replaces_metadata) {
  DRIFTLESS_RETURN_IF_ERROR(keys.check_lease());
  return guard->check_current_walls(keys.get_walls(), replaces_metadata);
}

std::shared_ptr<const Visibility> get_visibility(const KeyCache& keys,
                                                 const std::shared_ptr<const Viewer>& viewer) {
  WallIndexPointer walls = keys.get_named_walls();
  return is_viewer_restricted(*viewer, *walls) ? std::make_shared<const Visibility>(viewer, std::move(walls))
                                               : nullptr;
}

Task<> wait_for_keys(IdentityProvider& provider) {
  co_await await_callback<bool>([&](Callback<void(bool)> on_done) {
    provider.request_keys([on_done = std::move(on_done)]() mutable { on_done(true); });
  });
}

// A token that no known key has signed may be valid if the provider cannot be asked.
Error explain_token_error(const IdentityProvider& provider, const Error& error) {
  const Status last_fetch = error.code == ErrorCode::kNotFound ? provider.check_last_fetch() : Status();
  return last_fetch ? Error{ErrorCode::kUnauthenticated, error.message} : last_fetch.error();
}

void add_wall_guard(const KeyCache& keys, const HttpRequest& request, const KeyGrant& grant, Caller& caller) {
  // parse_write_origin refuses an invalid value.
  const WallRemoval removal =
      parse_wall_removal(find_header(request.headers, kWallRemovalHeader)).value_or(WallRemoval::kStrict);
  // A certificate needs no key lease, but without one the gateway may have missed a wall.
  const bool are_walls_known = grant.viewer || keys.check_lease();
  const AllWalls walls = are_walls_known ? keys.get_walls() : AllWalls();
  caller.wall_guard = std::make_shared<WallGuard>(walls, removal, grant.viewer);
  caller.mandatory_filter = grant.viewer ? format_wall_reference(*grant.viewer, *walls.named_walls) : "";
  if (grant.viewer || (are_walls_known && removal != WallRemoval::kAllow)) {
    caller.check_walls = std::bind_front(check_walls, std::cref(keys), caller.wall_guard);
  }
}

}  // namespace

AccessControl::AccessControl(AccessOptions options, const KeyCache& keys)
    : options_(std::move(options)),
      keys_(keys),
      audit_log_(options_.audit_directory, options_.http_loops),
      identity_provider_(options_.oidc.rules.issuer.empty()
                             ? nullptr
                             : std::make_unique<IdentityProvider>(
                                   options_.oidc, std::make_unique<ProviderFile>(options_.provider_file))) {}

void AccessControl::stop() {
  if (identity_provider_) {
    identity_provider_->stop();
  }
  audit_log_.stop();
}

std::optional<Task<>> AccessControl::refresh_credentials(const HttpRequest& request) {
  const std::string_view token = find_bearer_token(request);
  if (!identity_provider_ || !has_token_form(token)) {
    return std::nullopt;
  }
  const auto grant = identity_provider_->authenticate_token(token);
  return grant || grant.error().code != ErrorCode::kNotFound
             ? std::nullopt
             : std::optional(wait_for_keys(*identity_provider_));
}

Result<std::shared_ptr<const KeyGrant>> AccessControl::authenticate_request(
    const HttpRequest& request) const {
  const std::string_view secret = find_bearer_token(request);
  if (secret.empty() && request.client_certificate != PeerCertificate::kNone) {
    return make_certificate_grant(request);
  }
  const bool may_be_anonymous =
      secret.empty() && !options_.uses_tls &&
      (!identity_provider_ || is_setup_request(request) || get_path(request) == "/v1/export/keys");
  const auto lookup = keys_.read_table([&](const KeyTable& table) {
    return std::pair(table.get_keys().empty(), secret.empty() ? nullptr : table.find_grant(secret));
  });
  if (may_be_anonymous &&
      (lookup ? lookup->first : is_recovery_request(request) && keys_.is_unverified_table_empty())) {
    if (options_.listens_on_loopback) {
      DRIFTLESS_RETURN_IF_ERROR(check_loopback_host(request));
    }
    DRIFTLESS_RETURN_IF_ERROR(is_setup_request(request) ? Status() : check_no_walls(keys_));
    return nullptr;
  }
  DRIFTLESS_RETURN_IF_ERROR(lookup);
  if (!lookup->second && identity_provider_ && has_token_form(secret)) {
    return identity_provider_->authenticate_token(secret)
        .map_error(std::bind_front(explain_token_error, std::cref(*identity_provider_)))
        .and_then(std::bind_front(check_groups_known, std::cref(keys_), std::cref(options_.oidc.rules)))
        .and_then(std::bind_front(check_aliases_known, std::cref(keys_)));
  }
  if (!lookup->second) {
    return make_error(ErrorCode::kUnauthenticated, "{}",
                      secret.empty() ? "the request needs the header Authorization: Bearer API_KEY"
                                     : "the API key is unknown or revoked");
  }
  DRIFTLESS_RETURN_IF_ERROR(lookup->second->usability);
  return lookup->second;
}

std::shared_ptr<AuditRecord> AccessControl::create_refusal_record(const HttpRequest& request) {
  const std::shared_ptr<const KeyGrant> grant = authenticate_request(request).value_or(nullptr);
  return grant ? std::make_shared<AuditRecord>(audit_log_, grant->name, request, kReadAuditTimeout) : nullptr;
}

Status AccessControl::check_readiness() const {
  DRIFTLESS_RETURN_IF_ERROR(keys_.read_table([](const KeyTable&) { return true; }));
  return audit_log_.check_health();
}

Result<Caller> AccessControl::authorize_request(const HttpRequest& request, Role required_role) {
  // Another site may link to the dashboard, but not to the API, where even a GET can start work.
  DRIFTLESS_RETURN_IF_ERROR(check_request_origin(request, /*allows_link=*/required_role == Role::kNone));
  const auto authentication = authenticate_request(request);
  const bool has_foreign_host = !authentication && authentication.error().code == ErrorCode::kForbidden;
  if (required_role == Role::kNone && !has_foreign_host) {
    return Caller{};
  }
  DRIFTLESS_RETURN_IF_ERROR(authentication);
  // A certificate is authenticated without the key lease, which includes this check.
  DRIFTLESS_RETURN_IF_ERROR(is_recovery_request(request) ? Status() : keys_.check_cluster());
  const KeyGrant* grant = authentication->get();
  if (grant == nullptr) {
    return is_recovery_request(request)
               ? Caller{}
               : Caller{.check_credentials = std::bind_front(check_anonymous_access, std::cref(keys_),
                                                             is_setup_request(request))};
  }
  if (const auto role = static_cast<proto::KeyRole>(required_role); grant->role < role) {
    return make_error(ErrorCode::kForbidden, "{}{} has the role {}, but this request needs {}",
                      grant->name.starts_with(kUserPrincipal) ? "" : "API key ", grant->name,
                      get_role_name(grant->role), get_role_name(role));
  }
  auto audit = std::make_shared<AuditRecord>(
      audit_log_, grant->name, request,
      required_role == Role::kRead ? kReadAuditTimeout : Duration(kWriteTimeout));
  Caller caller{.key_name = grant->name,
                .audit = std::move(audit),
                .has_batch_priority = grant->has_batch_priority,
                .rate_limiter = grant->rate_limiter};
  if (required_role == Role::kWrite) {
    add_wall_guard(keys_, request, *grant, caller);
  }
  if (!grant->viewer) {
    return caller;
  }
  const WallIndexPointer walls = keys_.get_named_walls();
  const bool is_read = required_role == Role::kRead;
  if (required_role != Role::kWrite) {
    caller.mandatory_filter =
        format_wall_reference(*grant->viewer, *walls, is_read ? WallState::kPinned : WallState::kLatest);
  }
  caller.get_visibility = std::bind_front(get_visibility, std::cref(keys_), grant->viewer);
  if (is_read) {
    caller.has_outdated_walls = std::bind_front(are_walls_outdated, std::cref(keys_), grant->viewer, walls);
  }
  if (is_read || (required_role == Role::kAdmin && caller.mandatory_filter.empty())) {
    caller.check_credentials = std::bind_front(check_read, std::cref(keys_), *authentication, walls);
  } else {
    caller.check_credentials = std::bind_front(check_key, std::cref(keys_), grant->name);
  }
  return caller;
}

}  // namespace driftless
