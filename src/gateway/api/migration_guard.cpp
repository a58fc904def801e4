#include "gateway/api/migration_guard.h"

#include "common/json.h"
#include "common/random_id.h"
#include "gateway/api/entity_tags.h"
#include "gateway/api/query_parameters.h"
#include "gateway/routing/replica_call.h"
#include "migration/moves/protocol.h"
#include "migration/moves/stored_state.h"
#include "proto/backup.pb.h"
#include "schema/passage.h"
#include "words/text_conditions.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSwitchTimeout = 10s;
constexpr Duration kPollInterval = 20ms;
constexpr Duration kDeleteTimeout = 3s;
constexpr Duration kStateTimeout = 500ms;
constexpr Duration kStateHedgeDelay = 20ms;

bool has_prefix(const Route& route, std::initializer_list<std::string_view> prefixes) {
  return std::ranges::any_of(prefixes,
                             [&](std::string_view prefix) { return route.path.starts_with(prefix); });
}

bool is_refused(const Route& route) {
  return route.role == Role::kWrite ||
         has_prefix(route, {"/v1/document", "/v1/restore", "/v1/backups/create", "/v1/backups/restore"}) ||
         (has_prefix(route, {"/v1/export"}) && route.path != "/v1/export/keys") ||
         (has_prefix(route, {"/v1/schema"}) && route.method != "GET");
}

bool reads_passages(const Route& route) {
  return has_prefix(route, {"/v1/search", "/v1/count", "/v1/list", "/v1/passage"});
}

Task<HttpResponse> refuse_if_migrating(const GatewayContext& context, const ApiHandler& handler,
                                       ApiRequest request) {
  const Result<TopologyPointer> topology = context.topology_source.get_topology();
  if (!topology) {
    return make_ready_task(make_error_response(topology.error()));
  }
  if ((*topology)->shard_map.is_migrating()) {
    return make_ready_task(make_error_response(
        {ErrorCode::kUnavailable,
         "the cluster is migrating the data of an earlier release. Until `driftless status` no longer shows "
         "the migration, it serves only searches, counts, lists and reads of single passages"}));
  }
  return run_api_handler(handler, std::move(request));
}

// A passage whose text is damaged on all replicas cannot be copied, and the migration waits until it is
// deleted.
Task<HttpResponse> delete_if_damaged(const GatewayContext& context, const ApiHandler& handler,
                                     ApiRequest request) {
  const Result<TopologyPointer> topology = context.topology_source.get_topology();
  Result<QueryParameters> parameters = parse_query_parameters(request.query_string, {"id"});
  if (topology && (*topology)->shard_map.is_legacy() && parameters && refuse_write_condition(request) &&
      request.caller.mandatory_filter.empty() &&
      find_header(request.http.headers, kCancellationHeader).empty()) {
    proto::MigrationDeleteRequest message;
    message.set_id(request.path_parameter.empty() ? (*parameters)["id"] : request.path_parameter);
    if (const Status status = validate_id(message.id()); !status) {
      co_return make_error_response(status.error());
    }
    const ShardId shard = (*topology)->find_shard(message.id());
    message.set_shard(to_underlying(shard));
    std::string quoted_id;
    append_json_string(quoted_id, message.id());
    if (request.caller.audit) {
      const std::string fields = fmt::format(R"(,"intended_puts":[],"intended_deletes":[{}])", quoted_id);
      const Status status = co_await await_callback<Status>(
          [&](auto on_done) { request.caller.audit->record_intent(fields, std::move(on_done)); });
      if (!status) {
        co_return make_error_response(status.error());
      }
    }
    const auto reply = co_await call_any_replica<proto::MigrationDeleteResponse>(
        context, shard, message, Clock::now() + kDeleteTimeout, kDeleteTimeout / 2);
    if (reply) {
      co_return HttpResponse{.body = fmt::format(R"({{"id":{},"version":{}}})", quoted_id, reply->version())};
    }
  }
  co_return co_await refuse_if_migrating(context, handler, std::move(request));
}

// Any one shard can tell. Returns nothing if the one that is asked does not answer.
Task<std::optional<bool>> ask_random_shard(const GatewayContext& context, TopologyPointer topology) {
  const std::span<const ShardId> shards = topology->shard_map.get_shards();
  const size_t first_index = generate_random_id() % shards.size();
  ShardId shard{};
  for (size_t offset = 0; offset < shards.size(); ++offset) {
    shard = shards[(first_index + offset) % shards.size()];
    if (!topology->get_route(shard).expected_exclusion) {
      break;
    }
  }
  proto::ShardStateRequest request;
  request.set_shard(to_underlying(shard));
  const auto reply = co_await call_any_replica<proto::ShardStateResponse>(
      context, shard, request, Clock::now() + kStateTimeout, kStateHedgeDelay);
  co_return reply ? std::optional(is_legacy_read_valid(parse_migration_state(reply->state()))) : std::nullopt;
}

Task<HttpResponse> run_checked_read(const GatewayContext& context, const ApiHandler& handler,
                                    ApiRequest request) {
  Result<TopologyPointer> topology = context.topology_source.get_topology();
  if (!topology) {
    co_return make_error_response(topology.error());
  }
  if ((*topology)->shard_map.is_legacy()) {
    HttpResponse response = co_await run_api_handler(handler, request);
    const TimePoint deadline = Clock::now() + kSwitchTimeout;
    std::optional<bool> is_valid;
    while (topology = context.topology_source.get_topology(), (*topology)->shard_map.is_legacy()) {
      if (!is_valid.has_value()) {
        is_valid = co_await ask_random_shard(context, *topology);
      }
      if (is_valid.value_or(false)) {
        co_return response;
      }
      if (Clock::now() > deadline) {
        co_return make_error_response(
            {ErrorCode::kUnavailable,
             is_valid
                 ? "the shards are switching to routing by document, which needs all of them and a controller"
                 : "no shard answers"});
      }
      context.topology_source.request_refresh();
      co_await sleep_for(kPollInterval);
    }
  }
  co_return co_await run_api_handler(handler, std::move(request));
}

}  // namespace

bool MigrationGuard::is_active() const {
  if (!is_active_.load(std::memory_order_relaxed)) {
    return false;
  }
  const Result<TopologyPointer> topology = context_.topology_source.get_topology();
  if (topology && !(*topology)->shard_map.is_migrating()) {
    is_active_ = false;
    return false;
  }
  return true;
}

ApiHandler MigrationGuard::wrap_handler(const Route& route) const {
  if (!is_refused(route) && !reads_passages(route)) {
    return route.handler;
  }
  const auto run_refused_route = route.method == "DELETE" && has_prefix(route, {"/v1/passage"})
                                     ? delete_if_damaged
                                     : refuse_if_migrating;
  return ApiCoroutine([this, handler = route.handler,
                       run = is_refused(route) ? run_refused_route : run_checked_read](ApiRequest request) {
    return run(context_, handler, std::move(request));
  });
}

Status check_phrases_are_decidable(const GatewayContext& context, std::string_view filter) {
  if (!has_text_conditions(filter)) {
    return {};
  }
  const Result<TopologyPointer> topology = context.topology_source.get_topology();
  DRIFTLESS_RETURN_IF_ERROR(topology);
  if (const ShardMap& shard_map = (*topology)->shard_map;
      !shard_map.is_legacy() || shard_map.get_shards().size() == 1) {
    return {};
  }
  const Result<TextConditions> conditions = detach_text_conditions(filter);
  DRIFTLESS_RETURN_IF_ERROR(conditions);
  if (depends_on_other_passages(*conditions)) {
    return make_error(ErrorCode::kUnavailable,
                      "the cluster is migrating the data of an earlier release. Until the passages of each "
                      "document are on one shard, it matches only single words in single passages, without "
                      "phrases, /N or the scope \"document\"");
  }
  return {};
}

}  // namespace driftless
