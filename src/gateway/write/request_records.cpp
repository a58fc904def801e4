#include "gateway/write/request_records.h"

#include "common/cluster_version.h"
#include "gateway/api/entity_tags.h"
#include "gateway/routing/replica_call.h"
#include "gateway/selection/shard_selection.h"
#include "gateway/write/legacy_request_ids.h"
#include "proto/document.pb.h"

namespace driftless {
namespace {

// That of a cluster whose migration has ended. A cluster that never needed one has version 1.
constexpr uint64_t kMigratedShardMapVersion = 2;
// It outlasts a failover.
constexpr std::chrono::seconds kRecordReadTimeout{3};

Result<LegacyRecordKey> identify_legacy_request(const GatewayContext& context, const ApiRequest& request,
                                                LegacyRoute route) {
  const Result<WriteOrigin> origin = parse_write_origin(request);
  const Result<proto::WriteCondition> condition = parse_write_condition(request.http, request.caller);
  DRIFTLESS_RETURN_IF_ERROR(origin);
  DRIFTLESS_RETURN_IF_ERROR(condition);
  const ShardMap legacy_map =
      ShardMap::create_legacy(context.topology_source.get_shard_map().get_bucket_count());
  const std::string_view body = request.http.body;
  if (route == LegacyRoute::kPassage) {
    return identify_legacy_passage_write(*origin, legacy_map, request.path_parameter,
                                         request.http.method == "PUT" ? std::optional(body) : std::nullopt,
                                         *condition);
  }
  if (route == LegacyRoute::kBulk) {
    return identify_legacy_bulk(*origin, legacy_map, body);
  }
  return route == LegacyRoute::kDocuments ? identify_legacy_documents(*origin, body)
                                          : identify_legacy_filter_change(*origin, body);
}

}  // namespace

Task<Result<bool>> has_request_record(const GatewayContext& context, ShardId shard, std::string request_id) {
  proto::DocumentStateRequest request;
  request.set_request_id(std::move(request_id));
  const auto read_record = [&] {
    // Both children of a split inherit the records.
    const ShardId successor = context.topology_source.get_shard_map().list_successors(shard).front();
    request.set_shard(to_underlying(successor));
    return call_any_replica(context, successor, get_method_id<proto::DocumentStateRequest>(),
                            request.SerializeAsString(), Clock::now() + kRecordReadTimeout,
                            kShardReadHedgeDelay);
  };
  const Result<std::string> payload = co_await repeat_after_split(context, read_record);
  co_return payload.map([](const std::string& bytes) {
    // The record of an earlier release has other fields, for which parse_message() would refuse the reply.
    proto::DocumentStateResponse response;
    return response.ParseFromString(bytes) && response.outcomes().ByteSizeLong() != 0;
  });
}

bool may_retry_legacy_request(const GatewayContext& context, const ApiRequest& request) {
  if (find_header(request.http.headers, kIdempotencyKeyHeader).empty()) {
    return false;
  }
  const Result<TopologyPointer> topology = context.topology_source.get_topology();
  return topology && (*topology)->shard_map.get_version() >= kMigratedShardMapVersion;
}

Task<Status> refuse_legacy_retry(const GatewayContext& context, const ApiRequest& request,
                                 LegacyRoute route) {
  if (!may_retry_legacy_request(context, request)) {
    co_return Status();
  }
  const Result<LegacyRecordKey> key = co_await run_sized_work(
      context, request.http.body.size(), [&] { return identify_legacy_request(context, request, route); });
  if (!key) {
    co_return key.error().code == ErrorCode::kInvalidArgument ? Status() : tl::unexpected(key.error());
  }
  const ShardVisitor check_shard = [&](ShardId shard) -> Task<Status> {
    const Result<bool> has_record = co_await has_request_record(context, shard, key->request_id);
    if (has_record.value_or(false)) {
      co_return make_error(
          ErrorCode::kConflict,
          "release 0.2.0 has handled a request with this Idempotency-Key and content, and may have applied "
          "it. "
          "This attempt has changed nothing: read the stored state, and send what is missing with a new key");
    }
    co_return has_record || has_cluster_version(ClusterVersion::kRelease040)
        ? Status()
        : tl::unexpected(has_record.error());
  };
  std::vector<ShardId> shards(key->shards.begin(), key->shards.end());
  co_return co_await visit_shards(std::move(shards), kMaxConcurrentReadCount, check_shard);
}

}  // namespace driftless
