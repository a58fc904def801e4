#include "gateway/api/router.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <set>

#include "access/visibility.h"
#include "access/wall_reference.h"
#include "common/exception_report.h"
#include "common/text.h"
#include "gateway/api/date_order_schema.h"
#include "gateway/api/key_response.h"
#include "gateway/api/migration_guard.h"
#include "gateway/limits/route_limiter.h"
#include "query/filter_cost.h"
#include "security/rate_limiter.h"

namespace driftless {
namespace {

constexpr size_t kMaxQuotedPathBytes = 200;
// A route that needs no key reads no body, and its callers must not use up the memory budget for bodies.
constexpr size_t kMaxPublicBodyBytes = 0;
// What a sender may upload while its credentials are being refreshed.
constexpr size_t kMaxUnverifiedBodyBytes = size_t{64} << 10;

// In the audit log, for a read that has stopped because its client has disconnected. nginx logs the same.
constexpr int kAbandonedReadStatus = 499;

size_t get_body_limit(const Route& route) {
  return route.role == Role::kNone ? kMaxPublicBodyBytes : route.max_body_bytes;
}

std::string_view get_target_path(const HttpRequest& request) {
  return std::string_view(request.target).substr(0, request.target.find('?'));
}

// Returns the still encoded parameter, which is empty for a literal pattern, or nothing without a match.
std::optional<std::string_view> match_path(std::string_view pattern, std::string_view path) {
  const size_t parameter_start = pattern.find('{');
  if (parameter_start == std::string_view::npos) {
    return pattern == path ? std::optional(std::string_view()) : std::nullopt;
  }
  if (!path.starts_with(pattern.substr(0, parameter_start))) {
    return std::nullopt;
  }
  return path.substr(parameter_start);
}

// An ignored query string could be a misplaced dry_run, or the end of an ID with a question mark.
Status check_query_string(const Route& route, std::string_view query) {
  if (query.empty() || route.has_query_parameters || !route.path.starts_with("/v1/") ||
      (query == "?" && !route.path.ends_with('}'))) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "{} {} takes no query parameters, got \"{}\"", route.method,
                    route.path, abbreviate_text(query, kMaxQuotedPathBytes));
}

// An ignored header would make the cancellation run the request.
Status check_cancellation_header(const Route& route, const HttpRequest& request) {
  if (route.is_cancellable || find_header(request.headers, kCancellationHeader).empty()) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} {} cannot be cancelled: the header {} applies only to writes of passages, documents, "
                    "walls and declarations",
                    route.method, route.path, kCancellationHeader);
}

HttpResponse make_no_route_response(std::string_view method, std::string_view path,
                                    std::set<std::string_view> methods) {
  const std::string quoted_path = abbreviate_text(path, kMaxQuotedPathBytes);
  if (methods.empty() && path != "*") {
    return make_error_response(
        {ErrorCode::kNotFound, fmt::format("no endpoint has the path {}", quoted_path)});
  }
  methods.insert("OPTIONS");
  if (methods.contains("GET")) {
    methods.insert("HEAD");
  }
  const std::string allowed_methods = fmt::to_string(fmt::join(methods, ", "));
  if (method == "OPTIONS") {
    return {.body = "{}", .headers = {{"Allow", allowed_methods}}};
  }
  HttpResponse response = make_error_response(
      {ErrorCode::kInvalidArgument,
       fmt::format("method {} is not allowed for {}: expected {}", method, quoted_path, allowed_methods)});
  response.status = 405;
  response.headers.emplace_back("Allow", allowed_methods);
  return response;
}

Task<HttpResponse> withhold_until_audited(std::shared_ptr<AuditRecord> audit, AuditDurability durability,
                                          Task<HttpResponse> handler, bool may_have_secret,
                                          std::stop_token read_disconnect) {
  HttpResponse response = co_await std::move(handler);
  // A message can name a stored passage, and quote its metadata.
  if (response.status >= get_http_status(ErrorCode::kInvalidArgument)) {
    audit->add_string("error", parse_error_response(response).message);
  }
  const bool is_abandoned =
      response.status == get_http_status(ErrorCode::kTimeout) && read_disconnect.stop_requested();
  const Status status = co_await await_callback<Status>([&](auto on_done) {
    audit->finish(is_abandoned ? kAbandonedReadStatus : response.status, durability, std::move(on_done));
  });
  if (!status) {
    co_return make_error_response_with_secret(
        status.error(), may_have_secret ? parse_json(response.body).value_or(nullptr) : nullptr);
  }
  co_return response;
}

// read_disconnect is HttpRequest::disconnect for a read. The 503 of a write means an unknown outcome.
Task<HttpResponse> add_auditing(std::shared_ptr<AuditRecord> audit, AuditDurability durability,
                                Task<HttpResponse> handler, bool may_have_secret = false,
                                std::stop_token read_disconnect = {}) {
  return audit ? withhold_until_audited(std::move(audit), durability, std::move(handler), may_have_secret,
                                        std::move(read_disconnect))
               : std::move(handler);
}

bool is_admin_command(const Route& route) {
  return route.role == Role::kAdmin && route.method != "GET";
}

// For the commands that change no passage. write_to_shard records the intent of all others.
Task<HttpResponse> run_after_intent(std::shared_ptr<AuditRecord> audit, Task<HttpResponse> handler) {
  const Status status =
      co_await await_callback<Status>([&](auto on_done) { audit->record_intent("", std::move(on_done)); });
  if (!status) {
    co_return make_error_response(status.error());
  }
  co_return co_await std::move(handler);
}

// The handler may have read data that was written after the caller had lost its access.
Task<HttpResponse> withhold_unless_authorized(std::function<Status()> check_credentials, bool is_write,
                                              Task<HttpResponse> handler) {
  HttpResponse response = co_await std::move(handler);
  const Status status = check_credentials();
  if (status && response.status == get_http_status(ErrorCode::kInvalidArgument) &&
      mentions_skipped_walls(response.body)) {
    co_return make_error_response({ErrorCode::kUnavailable, std::string(kSkippedWallsRejection)});
  }
  if (status || response.status == get_http_status(ErrorCode::kUnauthenticated)) {
    co_return response;
  }
  Error error = status.error();
  if (is_write) {
    error = {ErrorCode::kUnavailable,
             error.message + "; the request may have been applied in whole or in part"};
  }
  co_return make_error_response(error);
}

// An administrator's command is exempt, because it may itself end the caller's access.
Task<HttpResponse> add_final_authorization(const Route& route, std::function<Status()> check_credentials,
                                           Task<HttpResponse> handler) {
  if (!check_credentials || is_admin_command(route)) {
    return handler;
  }
  return withhold_unless_authorized(std::move(check_credentials), route.role == Role::kWrite,
                                    std::move(handler));
}

HttpResponse make_rate_response(const Caller& caller, Duration delay) {
  HttpResponse response = make_error_response(
      {ErrorCode::kOverloaded, fmt::format("the API key {} exceeds its max_rate of {} requests per second",
                                           caller.key_name, caller.rate_limiter->get_max_rate())});
  response.headers = {
      {"Retry-After", std::to_string(std::chrono::ceil<std::chrono::seconds>(delay).count())}};
  return response;
}

// Answers with a 500 if an exception destroys it before its call.
class GuardedResponder {
 public:
  explicit GuardedResponder(HttpResponder respond) : respond_(std::move(respond)) {}
  GuardedResponder(GuardedResponder&& other) noexcept : respond_(std::exchange(other.respond_, nullptr)) {}
  ~GuardedResponder() {
    if (respond_) {
      respond_(make_error_response(make_defect_error()));
    }
  }

  void operator()(HttpResponse response) { std::exchange(respond_, nullptr)(std::move(response)); }

 private:
  HttpResponder respond_;
};

Task<> forward_response(Task<HttpResponse> handler, HttpResponder respond) {
  respond(co_await std::move(handler));
}

Task<HttpResponse> run_on_executor(TaskExecutor executor, Task<HttpResponse> handler) {
  return await_callback<HttpResponse>([executor = std::move(executor),
                                       handler = std::move(handler)](HttpResponder respond) mutable {
    spawn_task(executor,
               run_request_task(forward_response(std::move(handler), GuardedResponder(std::move(respond)))));
  });
}

}  // namespace

bool Caller::may_see_metadata(std::string_view passage_id, std::string_view metadata) const {
  const std::shared_ptr<const Visibility> visibility = get_visibility ? get_visibility() : nullptr;
  return !visibility || visibility->admits_metadata(passage_id, metadata);
}

Task<HttpResponse> run_api_handler(const ApiHandler& handler, ApiRequest request) {
  // The request may have waited in a queue.
  if (const auto& check_credentials = request.caller.check_credentials) {
    if (const Status status = check_credentials(); !status) {
      return make_ready_task(make_error_response(status.error()));
    }
  }
  if (const auto* coroutine = std::get_if<ApiCoroutine>(&handler)) {
    return (*coroutine)(std::move(request));
  }
  return await_callback<HttpResponse>(
      [&handler, request = std::move(request)](HttpResponder respond) mutable {
        run_request_step([&] {
          std::get<ApiCallbackHandler>(handler)(std::move(request), GuardedResponder(std::move(respond)));
        });
      });
}

Router::Router(const GatewayContext& context)
    : context_(context), migration_guard_(std::make_unique<MigrationGuard>(context)) {}

Router::~Router() = default;

void Router::add_route(Route route) {
  if (route.role == Role::kWrite && route.method != "DELETE") {
    route.handler = add_date_order_schema(context_, std::move(route.handler));
  }
  auto limiter = std::make_unique<RouteLimiter>(context_, route);
  ApiHandler migration_handler = migration_guard_->wrap_handler(route);
  entries_.push_back({std::move(route), std::move(limiter), std::move(migration_handler)});
}

void Router::set_authorizer(Authorizer authorizer) {
  authorizer_ = std::move(authorizer);
}

void Router::set_refusal_auditor(RefusalAuditor auditor) {
  refusal_auditor_ = std::move(auditor);
}

Task<HttpResponse> Router::audit_refusal(const HttpRequest& head, HttpResponse refusal) const {
  return add_auditing(refusal_auditor_ ? refusal_auditor_(head) : nullptr, AuditDurability::kWritten,
                      make_ready_task(std::move(refusal)));
}

tl::expected<Router::Match, HttpResponse> Router::match_request(const HttpRequest& request) const {
  const std::string_view path = get_target_path(request);
  std::set<std::string_view> allowed_methods;
  for (const Entry& entry : entries_) {
    const Route& route = entry.route;
    const auto encoded_parameter = match_path(route.path, path);
    if (!encoded_parameter) {
      continue;
    }
    if (route.method != request.method) {
      allowed_methods.insert(route.method);
      continue;
    }
    Result<Caller> caller = authorizer_ ? authorizer_(request, route.role) : Caller{};
    Result<std::string> parameter =
        check_query_string(route, std::string_view(request.target).substr(path.size()))
            .and_then([&] { return check_cancellation_header(route, request); })
            .and_then([&] { return decode_percent(*encoded_parameter); });
    if (!caller || !parameter) {
      return tl::unexpected(make_error_response(caller ? parameter.error() : caller.error()));
    }
    return Match{&entry, std::move(*parameter), std::move(*caller)};
  }
  return tl::unexpected(make_no_route_response(request.method, path, allowed_methods));
}

std::optional<Task<>> Router::refresh_credentials(const HttpRequest& request,
                                                  const HttpResponse& refusal) const {
  const bool is_authentication = refusal.status == get_http_status(ErrorCode::kUnauthenticated) ||
                                 refusal.status == get_http_status(ErrorCode::kUnavailable);
  return is_authentication && credential_refresher_ ? credential_refresher_(request) : std::nullopt;
}

tl::expected<size_t, HttpResponse> Router::check_head(const HttpRequest& head) const {
  // With the whole body, no upload is left to prevent, and dispatch_request authorizes the request next.
  if (!head.body.empty()) {
    const std::string_view path = get_target_path(head);
    const auto entry = std::ranges::find_if(entries_, [&](const Entry& candidate) {
      return candidate.route.method == head.method && match_path(candidate.route.path, path);
    });
    if (entry != entries_.end() && head.body.size() <= get_body_limit(entry->route)) {
      return head.body.size();
    }
  }
  const tl::expected<Match, HttpResponse> match = match_request(head);
  if (match) {
    return get_body_limit(match->entry->route);
  }
  std::optional<Task<>> refresh = refresh_credentials(head, match.error());
  if (!refresh) {
    return tl::unexpected(match.error());
  }
  const std::string length_text(find_header(head.headers, "Content-Length"));
  if (size_t body_bytes = 0; find_header(head.headers, "Transfer-Encoding").empty() &&
                             (length_text.empty() || (absl::SimpleAtoi(length_text, &body_bytes) &&
                                                      body_bytes <= kMaxUnverifiedBodyBytes))) {
    return kMaxUnverifiedBodyBytes;
  }
  spawn_task(context_.cluster_loop, std::move(*refresh));
  return tl::unexpected(make_error_response(
      {ErrorCode::kUnavailable,
       "no known key has signed the token: repeat the request once the gateway has fetched new ones"}));
}

Task<HttpResponse> Router::dispatch_request(HttpRequest http_request) const {
  tl::expected<Match, HttpResponse> match = match_request(http_request);
  if (std::optional<Task<>> refresh =
          match ? std::nullopt : refresh_credentials(http_request, match.error())) {
    return dispatch_after(std::move(*refresh), std::move(http_request));
  }
  return dispatch_match(std::move(http_request), std::move(match));
}

Task<HttpResponse> Router::dispatch_after(Task<> refresh, HttpRequest request) const {
  co_await std::move(refresh);
  tl::expected<Match, HttpResponse> match = match_request(request);
  co_return co_await dispatch_match(std::move(request), std::move(match));
}

Task<HttpResponse> Router::dispatch_match(HttpRequest http_request,
                                          tl::expected<Match, HttpResponse> match) const {
  if (!match) {
    return audit_refusal(http_request, std::move(match.error()));
  }
  const Caller& caller = match->caller;
  if (const Duration delay =
          caller.rate_limiter ? caller.rate_limiter->acquire_request(Clock::now()) : Duration();
      delay != Duration()) {
    return add_auditing(caller.audit, AuditDurability::kWritten,
                        make_ready_task(make_rate_response(caller, delay)));
  }
  return caller.has_outdated_walls ? repeat_if_restricted(std::move(http_request), std::move(*match))
                                   : run_request(std::move(http_request), std::move(*match));
}

Task<HttpResponse> Router::repeat_if_restricted(HttpRequest request, Match match) const {
  constexpr int kMaxAttemptCount = 10;
  std::function<bool()> has_outdated_walls = match.caller.has_outdated_walls;
  HttpResponse response = co_await run_request(request, std::move(match));
  for (int attempt_count = 1;
       attempt_count < kMaxAttemptCount && response.status == get_http_status(ErrorCode::kUnavailable) &&
       has_outdated_walls;
       ++attempt_count) {
    if (!has_outdated_walls()) {
      if (!mentions_skipped_walls(response.body)) {
        break;
      }
      // This gateway gets the node's later walls from their sender, or with the renewal of its lease.
      co_await sleep_for(std::chrono::milliseconds(1 << attempt_count));
    }
    tl::expected<Match, HttpResponse> next_match = match_request(request);
    if (!next_match) {
      break;
    }
    has_outdated_walls = next_match->caller.has_outdated_walls;
    response = co_await run_request(request, std::move(*next_match));
  }
  co_return response;
}

Task<HttpResponse> Router::run_request(HttpRequest http_request, Match match) const {
  const auto& [route, limiter, migration_handler] = *match.entry;
  const ApiHandler& api_handler = migration_guard_->is_active() ? migration_handler : route.handler;
  std::shared_ptr<AuditRecord> audit = match.caller.audit;
  std::function<Status()> check_credentials = match.caller.check_credentials;
  std::stop_token read_disconnect =
      audit && route.role == Role::kRead ? http_request.disconnect : std::stop_token();
  const size_t query_start = http_request.target.find('?');
  std::string query_string =
      query_start == std::string::npos ? "" : http_request.target.substr(query_start + 1);
  ApiRequest request{std::move(http_request), std::move(match.path_parameter), std::move(query_string),
                     std::move(match.caller)};
  if (route.priority == RoutePriority::kLatencyCritical &&
      estimate_search_bytes(request.http.body) <= kMaxInlineFilterBytes) {
    return add_auditing(std::move(audit), route.audit_durability,
                        add_final_authorization(route, std::move(check_credentials),
                                                run_api_handler(api_handler, std::move(request))),
                        /*may_have_secret=*/false, std::move(read_disconnect));
  }
  TaskExecutor executor = limiter->make_executor(request);
  Task<HttpResponse> limited_handler = limiter->run_handler(api_handler, std::move(request));
  Task<HttpResponse> handler = audit && is_admin_command(route)
                                   ? run_after_intent(audit, std::move(limited_handler))
                                   : std::move(limited_handler);
  return run_on_executor(
      std::move(executor),
      add_auditing(std::move(audit), route.audit_durability,
                   add_final_authorization(route, std::move(check_credentials), std::move(handler)),
                   is_admin_command(route), std::move(read_disconnect)));
}

HttpResponse make_json_response(Result<std::string> body) {
  return body ? HttpResponse{.body = std::move(*body)} : make_error_response(body.error());
}

}  // namespace driftless
