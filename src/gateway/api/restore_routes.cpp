// The requests with which `driftless restore` closes a cluster to its clients, and opens it again.
#include <absl/strings/escaping.h>

#include <limits>

#include "common/passages/line_reader.h"
#include "gateway/api/json_routes.h"
#include "gateway/api/query_parameters.h"
#include "gateway/api/routes.h"
#include "gateway/backup/restore_steps.h"
#include "replication/document_locks.h"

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

// Returns the batch that stores the rows on the lock shard. Each line of body is one row in Base64.
Result<proto::WriteBatch> parse_unfinished_documents(std::string_view body) {
  proto::WriteBatch batch;
  proto::DocumentLockChange& change = *batch.mutable_lock_change();
  change.set_kind(proto::DocumentLockChange::RELEASE);
  DRIFTLESS_RETURN_IF_ERROR(visit_buffer_lines(body, [&](const InputLine& line) -> Status {
    std::string row;
    proto::UnfinishedDocument& document = *change.mutable_state_update()->add_unfinished_documents();
    if (!absl::Base64Unescape(std::string(line.text), &row) || !document.ParseFromString(row) ||
        document.id_digest().size() != kRequestIdBytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "line {} is not an element of a backup's unfinished_documents", line.number);
    }
    return {};
  }));
  return batch;
}

Task<Result<std::string>> serve_restore_begin(const GatewayContext& context, const ApiRequest& request) {
  const Result<RestoreAttempt> attempt = parse_restore_attempt(request.query_string);
  if (!attempt) {
    co_return tl::unexpected(attempt.error());
  }
  const Result<bool> is_finished = co_await begin_restore(context, request, *attempt);
  co_return is_finished.map([](bool value) { return fmt::format(R"({{"finished":{}}})", value); });
}

Task<Result<std::string>> serve_restore_finish(const GatewayContext& context, const ApiRequest& request) {
  const Result<uint64_t> attempt_id = parse_query_parameters(request.query_string, {"attempt"})
                                          .and_then([](const QueryParameters& parameters) {
                                            return parse_id_parameter(parameters, "attempt");
                                          });
  if (!attempt_id) {
    co_return tl::unexpected(attempt_id.error());
  }
  Result<proto::WriteBatch> batch = parse_unfinished_documents(request.http.body);
  if (!batch) {
    co_return tl::unexpected(batch.error());
  }
  const Status status = co_await finish_restore(context, request, *attempt_id, std::move(*batch));
  co_return status.map([] { return std::string(R"({"finished":true})"); });
}

}  // namespace

void add_restore_routes(Router& router, const GatewayContext& context) {
  add_json_route(
      router, context,
      {.method = "POST", .path = "/v1/restore/begin", .role = Role::kAdmin, .has_query_parameters = true},
      serve_restore_begin);
  add_json_route(router, context,
                 {.method = "POST",
                  .path = "/v1/restore/finish",
                  .role = Role::kAdmin,
                  .max_body_bytes = kMaxRequestBodyBytes,
                  .has_query_parameters = true},
                 serve_restore_finish);
}

}  // namespace driftless
