// The requests with which `driftless restore` closes a cluster to its clients, and opens it again.
#include <limits>

#include "gateway/api/json_routes.h"
#include "gateway/api/query_parameters.h"
#include "gateway/api/routes.h"
#include "gateway/backup/restore_steps.h"

namespace driftless {
namespace {

Result<uint64_t> parse_id_parameter(QueryParameters parameters, const std::string& name) {
  return parse_integer_parameter(name, parameters[name], 1, std::numeric_limits<uint64_t>::max());
}

Result<RestoreAttempt> parse_restore_attempt(const std::string& query_string) {
  Result<QueryParameters> parameters = parse_query_parameters(query_string, {"backup", "attempt", "resume"});
  DRIFTLESS_RETURN_IF_ERROR(parameters);
  const Result<uint64_t> backup_id = parse_id_parameter(*parameters, "backup");
  DRIFTLESS_RETURN_IF_ERROR(backup_id);
  const Result<uint64_t> attempt_id = parse_id_parameter(*parameters, "attempt");
  DRIFTLESS_RETURN_IF_ERROR(attempt_id);
  parameters->emplace("resume", "0");
  return parse_integer_parameter("resume", parameters->at("resume"), 0, 1).map([&](uint64_t value) {
    return RestoreAttempt{*backup_id, *attempt_id, value == 1};
  });
}

Task<Result<std::string>> serve_restore_begin(const GatewayContext& context, const ApiRequest& request) {
  const Result<RestoreAttempt> attempt = parse_restore_attempt(request.query_string);
  if (!attempt) {
    co_return tl::unexpected(attempt.error());
  }
  const Result<RestoreStatus> status = co_await begin_restore(context, request, *attempt);
  co_return status.map([](const RestoreStatus& value) {
    return value.is_finished ? fmt::format(R"({{"finished":true,"empty":{}}})", value.is_empty)
                             : std::string(R"({"finished":false})");
  });
}

Result<uint64_t> parse_attempt_id(const std::string& query_string) {
  return parse_query_parameters(query_string, {"attempt"}).and_then([](const QueryParameters& parameters) {
    return parse_id_parameter(parameters, "attempt");
  });
}

Task<Result<std::string>> serve_restore_cancel(const GatewayContext& context, const ApiRequest& request) {
  const Result<uint64_t> attempt_id = parse_attempt_id(request.query_string);
  if (!attempt_id) {
    co_return tl::unexpected(attempt_id.error());
  }
  const Status status = co_await cancel_restore(context, request, *attempt_id);
  co_return status.map([] { return std::string(R"({"finished":false})"); });
}

Task<Result<std::string>> serve_restore_finish(const GatewayContext& context, const ApiRequest& request) {
  const Result<uint64_t> attempt_id = parse_attempt_id(request.query_string);
  if (!attempt_id) {
    co_return tl::unexpected(attempt_id.error());
  }
  const Status status = co_await finish_restore(context, request, *attempt_id);
  co_return status.map([] { return std::string(R"({"finished":true})"); });
}

}  // namespace

void add_restore_routes(Router& router, const GatewayContext& context) {
  add_json_route(
      router, context,
      {.method = "POST", .path = "/v1/restore/begin", .role = Role::kAdmin, .has_query_parameters = true},
      serve_restore_begin);
  add_json_route(
      router, context,
      {.method = "POST", .path = "/v1/restore/cancel", .role = Role::kAdmin, .has_query_parameters = true},
      serve_restore_cancel);
  add_json_route(
      router, context,
      {.method = "POST", .path = "/v1/restore/finish", .role = Role::kAdmin, .has_query_parameters = true},
      serve_restore_finish);
}

}  // namespace driftless
