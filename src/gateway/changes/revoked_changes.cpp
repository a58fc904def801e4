#include "gateway/changes/revoked_changes.h"

#include <boost/json/value_from.hpp>
#include <map>
#include <set>

#include "common/cluster_version.h"
#include "gateway/routing/replica_call.h"
#include "gateway/selection/shard_selection.h"
#include "gateway/write/write_batch.h"
#include "proto/filter_change_status.pb.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr std::chrono::milliseconds kRevocationPollInterval{20};

// Returns the shard's last reply. Fails only if there is none.
Task<Result<proto::RevokedChangesResponse>> poll_revoked_changes(const GatewayContext& context, ShardId shard,
                                                                 const std::string& key_name) {
  proto::RevokedChangesRequest request;
  request.set_shard(to_underlying(shard));
  request.set_key_name(key_name);
  const auto send_request = [&] {
    return call_any_replica<proto::RevokedChangesResponse>(
        context, shard, request, Clock::now() + kShardReadTimeout, kShardReadHedgeDelay, ShardScope::kShard);
  };
  const TimePoint deadline = Clock::now() + kWriteTimeout;
  Result<proto::RevokedChangesResponse> reply = co_await send_request();
  while (reply && reply->has_running_change() && Clock::now() < deadline) {
    co_await sleep_for(kRevocationPollInterval);
    Result<proto::RevokedChangesResponse> next_reply = co_await send_request();
    if (next_reply) {
      reply = std::move(next_reply);
    }
  }
  co_return reply;
}

}  // namespace

Task<Result<json::object>> wait_for_revoked_changes(const GatewayContext& context, std::string key_name) {
  std::map<std::string, bool> is_update_by_request;
  std::set<uint32_t> unconfirmed_shards;
  const ShardVisitor wait_for_shard = [&](ShardId shard) -> Task<Status> {
    const Result<proto::RevokedChangesResponse> reply =
        co_await poll_revoked_changes(context, shard, key_name);
    // A shard is split only when no change is running.
    if (!reply && !context.topology_source.get_shard_map().is_split(shard)) {
      unconfirmed_shards.insert(to_underlying(shard));
    }
    if (!reply) {
      co_return Status();
    }
    if (reply->has_running_change()) {
      co_return make_error(ErrorCode::kUnavailable,
                           "the key is revoked, but its change by filter has not stopped on shard {} yet",
                           to_underlying(shard));
    }
    for (const proto::FilterChangeOrigin& origin : reply->stopped_changes()) {
      is_update_by_request[origin.request_id()] = origin.is_update();
    }
    co_return Status();
  };
  if (has_cluster_version(ClusterVersion::kRelease040) && context.topology_source.get_topology()) {
    const Status status = co_await visit_shards(context.topology_source.get_shard_map().list_shards(),
                                                SIZE_MAX, wait_for_shard);
    if (!status) {
      co_return tl::unexpected(status.error());
    }
  }
  json::array changes;
  for (const auto& [request_id, is_update] : is_update_by_request) {
    changes.push_back(
        json::object{{"path", is_update ? "/v1/update" : "/v1/delete"}, {"request", request_id}});
  }
  co_return json::object{{"stopped_changes", std::move(changes)},
                         {"unconfirmed_shards", json::value_from(unconfirmed_shards)}};
}

}  // namespace driftless
