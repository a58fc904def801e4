// The HTTP route table, and the caller on whose behalf a handler runs.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/concurrency/coroutine.h"
#include "common/limits.h"
#include "common/result.h"
#include "http/server.h"
#include "security/api_key.h"
#include "security/audit_record.h"

namespace driftless {

struct GatewayContext;
class MigrationGuard;
class RateLimiter;
class RouteLimiter;
class Schema;
class Visibility;
class WallGuard;

// Each role includes the ones before it.
enum class Role { kNone, kRead, kWrite, kAdmin };

struct Caller {
  std::string key_name;  // Empty without access control.
  // The text of a filter that stands for the caller's walls in a read. Empty if no wall may hide anything
  // from it.
  std::string mandatory_filter;
  // The request's line in the audit log, to which a handler may add fields. Null without access control.
  std::shared_ptr<AuditRecord> audit;
  // Null without access control, and unless the route has the role write.
  std::shared_ptr<WallGuard> wall_guard;
  // The keys can change while a request runs. Both checks are thread-safe, may be null, and fail with
  // kUnavailable without a key lease. The first fails with kUnauthenticated once the caller has lost its
  // access.
  std::function<Status()> check_credentials;
  // Whether a wall that has arrived since the authorization may hide more from the caller, in which case
  // check_credentials fails too. Null unless the route has the role read and the caller has a name.
  std::function<bool()> has_outdated_walls;
  // Fails as WallGuard::check_current_walls does.
  std::function<Status(bool replaces_metadata)> check_walls;
  // Under the latest walls. Returns null if they hide nothing from the caller. Null for a caller without a
  // name.
  std::function<std::shared_ptr<const Visibility>()> get_visibility;
  // Whether its key limits all its searches to the batch priority.
  bool has_batch_priority = false;
  // Null without a limit. The router acquires one request.
  std::shared_ptr<RateLimiter> rate_limiter;

  // Call it after the metadata has been read. It may compile a wall.
  bool may_see_metadata(std::string_view passage_id, std::string_view metadata) const;
  // Versions count all writes to a shard, those of hidden passages too.
  bool may_see_versions() const { return mandatory_filter.empty(); }
};

struct ApiRequest {
  HttpRequest http;
  // The decoded remainder of the path, for a route whose path ends in "{...}".
  std::string path_parameter;
  std::string query_string;  // The target after "?", still percent-encoded.
  Caller caller;
  // Set if the route accepts a JSON array, and the body as it was sent does not start with an object.
  bool requires_acknowledged_line = false;
  // The current schema, if this is a write whose header Date-Order has an order without a field name.
  std::shared_ptr<const Schema> date_order_schema;
};

// Sends the response. Call it once, from any thread.
using HttpResponder = Callback<void(HttpResponse)>;

using ApiCoroutine = std::function<Task<HttpResponse>(ApiRequest)>;
using ApiCallbackHandler = std::function<void(ApiRequest, HttpResponder)>;
// Runs on an event loop, and must not block.
using ApiHandler = std::variant<ApiCoroutine, ApiCallbackHandler>;

// handler must outlive the result.
Task<HttpResponse> run_api_handler(const ApiHandler& handler, ApiRequest request);

enum class RoutePriority {
  // The handler runs on the cluster loop, under the limits of a RouteLimiter.
  kLimited,
  // The handler of a small request runs at once on the connection's loop, and must limit its own work.
  kLatencyCritical,
};

inline constexpr std::string_view kCancellationHeader = "Cancel-Request";

struct Route {
  std::string method;
  std::string path;  // Literal, or a prefix followed by one parameter: "/v1/passages/{id}".
  Role role = Role::kAdmin;
  ApiHandler handler;
  size_t max_body_bytes = kMaxJsonBodyBytes;
  // What the response waits for.
  AuditDurability audit_durability = AuditDurability::kSynced;
  RoutePriority priority = RoutePriority::kLimited;
  // Whether the handler parses the query string. Otherwise, a route below /v1/ refuses one.
  bool has_query_parameters = false;
  // The handler reads JSON Lines, to which the RouteLimiter converts a JSON array.
  bool accepts_json_array = false;
  // Whether the handler implements kCancellationHeader. Otherwise the route refuses that header.
  bool is_cancellable = false;
};

// Identifies the sender of a request, or refuses it. Called for every route, also with Role::kNone, and
// both before and after a body is read, since a key may be revoked during a long upload.
using Authorizer = std::function<Result<Caller>(const HttpRequest&, Role required_role)>;

// Returns the audit record of a refused request, or null unless its sender is authenticated.
using RefusalAuditor = std::function<std::shared_ptr<AuditRecord>(const HttpRequest&)>;

// Returns a task after which the authorizer may accept a request that it has refused, or nothing. Nothing
// happens until the task runs.
using CredentialRefresher = std::function<std::optional<Task<>>(const HttpRequest&)>;

// Configure it before the server listens. After that, the const methods are thread-safe.
class Router {
 public:
  explicit Router(const GatewayContext& context);
  ~Router();

  void add_route(Route route);
  // Without an authorizer, every request has an unrestricted caller.
  void set_authorizer(Authorizer authorizer);
  void set_refusal_auditor(RefusalAuditor auditor);
  void set_credential_refresher(CredentialRefresher refresher) {
    credential_refresher_ = std::move(refresher);
  }

  // The server's HttpHeadCheck, HttpHandler and HttpRefusalHandler.
  tl::expected<size_t, HttpResponse> check_head(const HttpRequest& head) const;
  Task<HttpResponse> dispatch_request(HttpRequest request) const;
  Task<HttpResponse> audit_refusal(const HttpRequest& head, HttpResponse refusal) const;

 private:
  struct Entry {
    Route route;
    std::unique_ptr<RouteLimiter> limiter;
    ApiHandler migration_handler;
  };

  struct Match {
    const Entry* entry = nullptr;
    std::string path_parameter;
    Caller caller;
  };

  std::optional<Task<>> refresh_credentials(const HttpRequest& request, const HttpResponse& refusal) const;
  Task<HttpResponse> dispatch_after(Task<> refresh, HttpRequest request) const;
  Task<HttpResponse> dispatch_match(HttpRequest request, tl::expected<Match, HttpResponse> match) const;
  // A read is repeated if a wall has begun to hide more from its caller meanwhile, or if a node has
  // rejected its state of the walls.
  Task<HttpResponse> repeat_if_restricted(HttpRequest request, Match match) const;
  Task<HttpResponse> run_request(HttpRequest request, Match match) const;
  // Returns the route that the request's sender may call, or the refusal.
  tl::expected<Match, HttpResponse> match_request(const HttpRequest& request) const;

  const GatewayContext& context_;
  const std::unique_ptr<MigrationGuard> migration_guard_;
  std::vector<Entry> entries_;
  Authorizer authorizer_;
  RefusalAuditor refusal_auditor_;
  CredentialRefresher credential_refresher_;
};

// Returns a 200 response with the JSON text, or the error response.
HttpResponse make_json_response(Result<std::string> body);

}  // namespace driftless
