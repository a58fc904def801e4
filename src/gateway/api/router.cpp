#include "gateway/api/router.h"

#include <fmt/format.h>

#include <optional>
#include <set>

#include "common/text.h"

namespace driftless {
namespace {

constexpr size_t kMaxQuotedPathBytes = 200;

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

HttpResponder withhold_until_audited(std::shared_ptr<AuditRecord> audit, AuditDurability durability,
                                     HttpResponder respond) {
  return [audit = std::move(audit), durability, respond = std::move(respond)](HttpResponse response) mutable {
    const int http_status = response.status;
    audit->finish(
        http_status, durability,
        [response = std::move(response), respond = std::move(respond)](const Status& status) mutable {
          respond(status ? std::move(response) : make_error_response(status.error()));
        });
  };
}

Task<> send_result(Task<HttpResponse> task, HttpResponder respond) {
  HttpResponse response = co_await std::move(task);
  respond(std::move(response));
}

}  // namespace

ApiHandler make_coroutine_handler(const std::vector<EventLoop*>& loops,
                                  std::function<Task<HttpResponse>(ApiRequest)> coroutine) {
  return [&loops, coroutine = std::move(coroutine)](ApiRequest request, HttpResponder respond) {
    EventLoop& loop = *loops[request.loop_index];
    spawn_task(loop, send_result(coroutine(std::move(request)), std::move(respond)));
  };
}

void Router::add_route(Route route) {
  routes_.push_back(std::move(route));
}

void Router::set_authorizer(Authorizer authorizer) {
  authorizer_ = std::move(authorizer);
}

tl::expected<Router::Match, HttpResponse> Router::match_request(const HttpRequest& request) const {
  const std::string_view path = std::string_view(request.target).substr(0, request.target.find('?'));
  std::set<std::string_view> allowed_methods;
  for (const Route& route : routes_) {
    const auto encoded_parameter = match_path(route.path, path);
    if (!encoded_parameter) {
      continue;
    }
    if (route.method != request.method) {
      allowed_methods.insert(route.method);
      continue;
    }
    Result<Caller> caller = authorizer_ ? authorizer_(request, route.role) : Caller{};
    Result<std::string> parameter = decode_percent(*encoded_parameter);
    if (!caller || !parameter) {
      return tl::unexpected(make_error_response(caller ? parameter.error() : caller.error()));
    }
    return Match{&route, std::move(*parameter), std::move(*caller)};
  }
  return tl::unexpected(make_no_route_response(request.method, path, allowed_methods));
}

tl::expected<size_t, HttpResponse> Router::check_head(const HttpRequest& head) const {
  return match_request(head).map([](const Match& match) { return match.route->max_body_bytes; });
}

void Router::dispatch_request(size_t loop_index, HttpRequest request, HttpResponder respond) const {
  tl::expected<Match, HttpResponse> match = match_request(request);
  if (!match) {
    respond(std::move(match.error()));
    return;
  }
  if (match->caller.audit) {
    respond = withhold_until_audited(match->caller.audit, match->route->audit_durability, std::move(respond));
  }
  const size_t query_start = request.target.find('?');
  std::string query_string = query_start == std::string::npos ? "" : request.target.substr(query_start + 1);
  match->route->handler({loop_index, std::move(request), std::move(match->path_parameter),
                         std::move(query_string), std::move(match->caller)},
                        std::move(respond));
}

HttpResponse make_json_response(Result<std::string> body) {
  return body ? HttpResponse{.body = std::move(*body)} : make_error_response(body.error());
}

}  // namespace driftless
