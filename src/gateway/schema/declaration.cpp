#include "gateway/schema/declaration.h"

#include <spdlog/spdlog.h>

#include "common/cluster_version.h"
#include "common/random_id.h"
#include "gateway/routing/replica_call.h"
#include "gateway/schema/schema_access.h"
#include "gateway/selection/shard_selection.h"

namespace driftless {
namespace {

using Driver = DeclarationDriver;

// Exceeds a failover.
constexpr std::chrono::milliseconds kStepTimeout{8000};
constexpr Duration kStepHedgeDelay = std::chrono::seconds(2);
constexpr Duration kMaxQueueDuration = std::chrono::seconds(60);
constexpr Duration kWatchInterval = std::chrono::seconds(2);

// Only the primary accepts it. A change may be logged twice, so any replica may be asked.
Task<Result<proto::SchemaState>> change_shard(const GatewayContext& context, ShardId shard,
                                              const proto::SchemaChange& change) {
  proto::SchemaChangeRequest request;
  request.set_shard(to_underlying(shard));
  *request.mutable_change() = change;
  request.set_timeout_ms(kStepTimeout.count());
  co_return co_await call_any_replica<proto::SchemaState>(
      context, shard, request, Clock::now() + kStepTimeout, kStepHedgeDelay,
      change.has_copy() ? ShardScope::kKeys : ShardScope::kShard);
}

Task<Status> change_all_shards(const GatewayContext& context, const proto::SchemaChange& change) {
  Status status;
  const ShardVisitor change_keys = [&](ShardId shard) -> Task<Status> {
    const auto state = co_await change_shard(context, shard, change);
    co_return state ? Status() : tl::unexpected(state.error());
  };
  const ShardVisitor change_one_shard = [&](ShardId shard) -> Task<Status> {
    if (const Status outcome = co_await visit_shard_or_children(context, shard, change_keys); !outcome) {
      status = outcome;
    }
    co_return Status();
  };
  std::ignore = co_await visit_shards(context, SIZE_MAX, change_one_shard);
  co_return status;
}

Task<Status> check_all_shards(const GatewayContext& context, const proto::FieldDeclaration& declaration) {
  const ShardVisitor check_shard = [&](ShardId shard) -> Task<Status> {
    proto::SchemaCheckRequest request;
    request.set_shard(to_underlying(shard));
    *request.mutable_declaration() = declaration;
    while (true) {
      const auto reply = co_await call_any_replica<proto::SchemaCheckResponse>(
          context, shard, request, Clock::now() + 4 * kStepTimeout, kStepTimeout);
      if (!reply || !reply->has_remaining_versions()) {
        co_return reply.map([](const proto::SchemaCheckResponse&) {});
      }
      *request.mutable_versions() = reply->remaining_versions();
    }
  };
  co_return co_await visit_shards(context, kMaxConcurrentReadCount, check_shard);
}

Task<> send_heartbeats(const GatewayContext& context, std::weak_ptr<const Driver> weak_driver, uint64_t id) {
  proto::SchemaChange change;
  change.set_heartbeat_driver_id(id);
  while (true) {
    co_await sleep_for(kSchemaHeartbeatInterval);
    if (weak_driver.expired()) {
      co_return;
    }
    if (const bool is_due = weak_driver.lock()->owns_state(); is_due) {
      std::ignore = co_await change_shard(context, kSchemaShard, change);
    }
  }
}

Task<Status> run_driver(const GatewayContext& context, std::optional<FieldDeclaration> goal,
                        DeclarationChecks checks, DeclarationRequest request = {}) {
  const uint64_t id = generate_random_id();
  const auto driver = std::make_shared<Driver>(id, std::move(goal), Clock::now() + kMaxQueueDuration,
                                               std::move(checks), request);
  spawn_task(context.cluster_loop, send_heartbeats(context, driver, id));
  Driver::Action action = Driver::ReadFirstShard{};
  while (!std::holds_alternative<Driver::Finish>(action)) {
    if (const auto* read = std::get_if<Driver::ReadFirstShard>(&action)) {
      co_await sleep_for(read->delay);
      auto state = co_await read_schema_state(context, kSchemaShard, kStepTimeout);
      action = driver->on_state(Clock::now(), std::move(state));
    } else if (const auto* first = std::get_if<Driver::ChangeFirstShard>(&action)) {
      auto state = co_await change_shard(context, kSchemaShard, first->change);
      action = driver->on_state(Clock::now(), std::move(state));
    } else if (const auto* all = std::get_if<Driver::ChangeAllShards>(&action)) {
      const Status status = co_await change_all_shards(context, all->change);
      action = driver->on_all_shards(status);
    } else {
      const Status status =
          co_await check_all_shards(context, std::get<Driver::CheckAllShards>(action).declaration);
      action = driver->on_all_shards(status);
    }
  }
  if (std::get<Driver::Finish>(action).status) {
    context.schema_cache.update_schema(driver->get_state());
  }
  co_return std::get<Driver::Finish>(action).status;
}

Task<> commit_fence(const GatewayContext& context, Callback<void(Status)> on_done) {
  // A driver of 0.3.0 starts over after a fence, and may then commit a declaration that it reports as
  // refused.
  if (!has_cluster_version(ClusterVersion::kRelease040)) {
    on_done({});
    co_return;
  }
  Result<proto::SchemaState> state = co_await read_schema_state(context, kSchemaShard, kStepTimeout);
  if (const auto fence = state ? make_declaration_fence(*state) : std::nullopt) {
    state = co_await change_shard(context, kSchemaShard, *fence);
  }
  on_done(state.map([](const proto::SchemaState& /*state*/) {}));
}

}  // namespace

Task<Status> declare_field(const GatewayContext& context, FieldDeclaration declaration,
                           DeclarationChecks checks, DeclarationRequest request) {
  return run_on_cluster_loop(context,
                             run_driver(context, std::move(declaration), std::move(checks), request));
}

void fence_declarations(const GatewayContext& context, Callback<void(Status)> on_done) {
  spawn_task(context.cluster_loop, commit_fence(context, std::move(on_done)));
}

Task<> watch_schema(const GatewayContext& context) {
  while (true) {
    co_await sleep_for(kWatchInterval);
    if (!context.topology_source.get_topology()) {
      continue;
    }
    const auto state = co_await read_schema_state(context, kSchemaShard, kStepHedgeDelay);
    if (state && state->stage() != proto::SchemaState::SETTLED) {
      const DeclarationChecks no_checks;
      if (const Status status = co_await run_driver(context, std::nullopt, no_checks); !status) {
        spdlog::warn("a declaration has not reached all shards yet: {}", status.error().message);
      }
    }
  }
}

}  // namespace driftless
