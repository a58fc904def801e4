#include "gateway/backup/shard_states.h"

#include "gateway/routing/replica_call.h"
#include "gateway/selection/shard_selection.h"
#include "replication/restore_state.h"

namespace driftless {

Task<Result<std::vector<proto::ShardStateResponse>>> read_shard_states(const GatewayContext& context) {
  std::vector<proto::ShardStateResponse> states;
  const ShardVisitor read_state = [&](ShardId shard) -> Task<Status> {
    proto::ShardStateRequest request;
    request.set_shard(to_underlying(shard));
    auto reply = co_await call_any_replica<proto::ShardStateResponse>(
        context, shard, request, Clock::now() + kShardReadTimeout, kShardReadHedgeDelay);
    co_return reply.map(
        [&](proto::ShardStateResponse& state) { states[to_underlying(shard)] = std::move(state); });
  };
  const auto read_states = [&] {
    const ShardMap shard_map = context.topology_source.get_shard_map();
    states.assign(shard_map.get_shard_id_limit(), {});
    return visit_shards(shard_map.list_shards(), kMaxConcurrentReadCount, read_state);
  };
  const Status status = co_await repeat_after_split(context, read_states);
  co_return status.map([&] { return std::move(states); });
}

std::vector<ShardId> list_read_shards(const std::vector<proto::ShardStateResponse>& shards) {
  std::vector<ShardId> ids;
  for (uint32_t number = 0; number < shards.size(); ++number) {
    if (shards[number].has_state()) {
      ids.push_back(ShardId{number});
    }
  }
  return ids;
}

Status check_no_unfinished_restore(const std::vector<proto::ShardStateResponse>& shards) {
  if (std::ranges::any_of(shards, has_unfinished_restore, &proto::ShardStateResponse::state)) {
    return make_error(ErrorCode::kConflict, "{}", kUnfinishedRestoreMessage);
  }
  return {};
}

Task<Result<proto::ModelReference>> find_active_model(const GatewayContext& context) {
  const auto shards = co_await read_shard_states(context);
  if (!shards) {
    co_return tl::unexpected(shards.error());
  }
  proto::SpaceSettings spaces = context.topology_source.get_topology().value()->view->settings.spaces();
  for (const proto::ShardStateResponse& shard : *shards) {
    if (shard.spaces().revision() > spaces.revision()) {
      spaces = shard.spaces();
    }
  }
  for (const proto::ShardStateResponse& shard : *shards) {
    if (shard.state().settings_revision() > spaces.revision()) {
      co_return make_error(
          ErrorCode::kUnavailable,
          "the active model is unknown: a shard has settings_revision={}, the gateway has {}",
          shard.state().settings_revision(), spaces.revision());
    }
  }
  co_return spaces.active();
}

}  // namespace driftless
