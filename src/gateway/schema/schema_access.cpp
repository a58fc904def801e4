#include "gateway/schema/schema_access.h"

#include "gateway/routing/replica_call.h"
#include "gateway/selection/shard_selection.h"
#include "schema/schema_state.h"

namespace driftless {
namespace {

constexpr Duration kRefreshTimeout = std::chrono::milliseconds(300);
constexpr Duration kHedgeDelay = std::chrono::milliseconds(50);

Task<> report_outcome(Task<Status> task, Callback<void(Status)> on_done) {
  Status status = co_await std::move(task);
  on_done(std::move(status));
}

}  // namespace

Task<Result<proto::SchemaState>> read_schema_state(const GatewayContext& context, ShardId shard,
                                                   Duration timeout) {
  proto::SchemaRequest request;
  request.set_shard(to_underlying(shard));
  Result<proto::SchemaState> state = co_await call_any_replica<proto::SchemaState>(
      context, shard, request, Clock::now() + timeout, kHedgeDelay, ShardScope::kShard);
  if (state &&
      (shard == kSchemaShard || state->version() > context.schema_cache.get_schema()->get_version())) {
    context.schema_cache.update_schema(*state);
  }
  co_return state;
}

Task<Result<SchemaPointer>> read_schema(const GatewayContext& context) {
  if (const Result<TopologyPointer> topology = context.topology_source.get_topology(); !topology) {
    co_return tl::unexpected(topology.error());
  }
  const auto state = co_await read_schema_state(context, kSchemaShard, kShardReadTimeout);
  co_return state.map(
      [&](const proto::SchemaState& current) { return context.schema_cache.update_schema(current); });
}

Task<Status> refresh_schema(const GatewayContext& context) {
  const auto state = co_await read_schema_state(context, kSchemaShard, kRefreshTimeout);
  if (state) {
    co_return Status();
  }
  const ShardVisitor read_copy = [&](ShardId shard) -> Task<Status> {
    std::ignore = co_await read_schema_state(context, shard, kRefreshTimeout);
    co_return Status();
  };
  co_return co_await visit_shards(context, SIZE_MAX, read_copy);
}

Task<Status> run_on_cluster_loop(const GatewayContext& context, Task<Status> task) {
  co_return co_await await_callback<Status>([&](Callback<void(Status)> on_done) {
    spawn_task(context.cluster_loop, report_outcome(std::move(task), std::move(on_done)));
  });
}

}  // namespace driftless
