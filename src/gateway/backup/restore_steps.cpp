#include "gateway/backup/restore_steps.h"

#include "gateway/backup/shard_states.h"
#include "gateway/selection/shard_selection.h"
#include "replication/restore_state.h"

namespace driftless {
namespace {

using ShardStates = std::vector<proto::ShardStateResponse>;

proto::WriteBatch make_restore_batch(proto::RestoreState restore, proto::RestoreState::Stage stage) {
  proto::WriteBatch batch;
  restore.set_stage(stage);
  *batch.mutable_restore_change() = std::move(restore);
  return batch;
}

Task<Status> commit_stage(const GatewayContext& context, const ApiRequest& request,
                          const proto::RestoreState& restore, proto::RestoreState::Stage stage) {
  const ShardVisitor commit_change = [&](ShardId shard) {
    return commit_barrier(context, shard, request, make_restore_batch(restore, stage));
  };
  co_return co_await visit_shards(context, kMaxConcurrentReadCount, commit_change);
}

Task<Status> finish_remaining_shards(const GatewayContext& context, const ApiRequest& request,
                                     const ShardStates& shards, uint64_t restore_id) {
  const ShardVisitor finish_shard = [&](ShardId shard) {
    proto::RestoreState restore = shards[to_underlying(shard)].state().restore();
    // With a count, the change would only record progress.
    restore.clear_restored_pack_count();
    return restore.restore_id() == restore_id
               ? commit_barrier(context, shard, request,
                                make_restore_batch(restore, proto::RestoreState::FINISHED))
               : make_ready_task(Status());
  };
  co_return co_await visit_shards(list_read_shards(shards), kMaxConcurrentReadCount, finish_shard);
}

uint64_t select_restore_id(const ShardStates& shards, const RestoreAttempt& attempt) {
  uint64_t restore_id = attempt.attempt_id;
  for (const proto::ShardStateResponse& shard : shards) {
    const proto::RestoreState& restore = shard.state().restore();
    if (restore.backup_id() != attempt.backup_id) {
      continue;
    }
    if (has_unfinished_restore(shard.state())) {
      return restore.restore_id();
    }
    if (attempt.is_resumption) {
      restore_id = restore.restore_id();
    }
  }
  return restore_id;
}

}  // namespace

Task<Result<RestoreStatus>> begin_restore(const GatewayContext& context, const ApiRequest& request,
                                          RestoreAttempt attempt) {
  const Result<ShardStates> shards = co_await read_shard_states(context);
  if (!shards) {
    co_return tl::unexpected(shards.error());
  }
  proto::RestoreState restore;
  restore.set_backup_id(attempt.backup_id);
  restore.set_restore_id(select_restore_id(*shards, attempt));
  restore.set_attempt_id(attempt.attempt_id);

  // One finished shard proves that all passages were written, and clients may have changed them since.
  const bool is_written = std::ranges::any_of(*shards, [&](const proto::ShardStateResponse& shard) {
    return shard.state().restore().restore_id() == restore.restore_id() &&
           !has_unfinished_restore(shard.state());
  });
  if (is_written) {
    const Status status = co_await finish_remaining_shards(context, request, *shards, restore.restore_id());
    const bool is_empty = std::ranges::all_of(
        *shards, [](const proto::ShardStateResponse& shard) { return shard.state().passage_count() == 0; });
    co_return status.map([&] { return RestoreStatus{.is_finished = true, .is_empty = is_empty}; });
  }

  // The shards check this again. Checking first keeps the empty shards of a cluster in use open.
  Status status;
  for (const proto::ShardStateResponse& shard : *shards) {
    status = status.and_then([&] { return check_restore_may_begin(restore.restore_id(), shard.state()); });
  }
  if (status) {
    status = co_await commit_stage(context, request, restore, proto::RestoreState::WRITING);
  }
  if (!status && status.error().code == ErrorCode::kPreconditionFailed) {
    const Status cancellation = co_await commit_stage(context, request, restore, proto::RestoreState::NONE);
    status = cancellation ? status : cancellation;
  }
  co_return status.map([] { return RestoreStatus(); });
}

Task<Result<uint64_t>> read_restore_progress(const GatewayContext& context) {
  const Result<ShardStates> shards = co_await read_shard_states(context);
  // The first shard is the next to split, which it does not during a restore.
  co_return shards.map([&](const ShardStates& states) {
    return states[to_underlying(list_read_shards(states).front())].state().restore().restored_pack_count();
  });
}

Task<Status> record_restore_progress(const GatewayContext& context, uint64_t attempt_id,
                                     uint64_t pack_count) {
  proto::RestoreState restore;
  restore.set_attempt_id(attempt_id);
  restore.set_restored_pack_count(pack_count);
  const ShardId first_shard = context.topology_source.get_shard_map().get_shards().front();
  const ClientConnection no_client;
  const auto reply = co_await commit_to_shard(
      context, first_shard, make_restore_batch(restore, proto::RestoreState::WRITING), no_client);
  co_return reply ? Status() : tl::unexpected(reply.error());
}

Task<Status> cancel_restore(const GatewayContext& context, const ApiRequest& request, uint64_t attempt_id) {
  const Result<ShardStates> shards = co_await read_shard_states(context);
  if (!shards) {
    co_return tl::unexpected(shards.error());
  }
  proto::RestoreState restore;
  for (const proto::ShardStateResponse& shard : *shards) {
    const bool is_closed = has_unfinished_restore(shard.state());
    if (shard.state().passage_count() != 0 ||
        (is_closed && get_active_attempt_id(shard.state()) != attempt_id)) {
      co_return make_error(
          ErrorCode::kPreconditionFailed,
          "the restore cannot be cancelled: the cluster has passages, or another attempt than {}",
          attempt_id);
    }
    if (is_closed) {
      restore.set_restore_id(shard.state().restore().restore_id());
    }
  }
  co_return co_await commit_stage(context, request, restore, proto::RestoreState::NONE);
}

Task<Status> finish_restore(const GatewayContext& context, const ApiRequest& request, uint64_t attempt_id) {
  proto::RestoreState restore;
  restore.set_attempt_id(attempt_id);
  // An attempt that another one is taking over opens no shard, once it has lost the first.
  const ShardId first_shard = context.topology_source.get_shard_map().get_shards().front();
  proto::WriteBatch batch = make_restore_batch(restore, proto::RestoreState::FINISHED);
  Status status = co_await commit_barrier(context, first_shard, request, std::move(batch));
  if (status) {
    status = co_await commit_stage(context, request, restore, proto::RestoreState::FINISHED);
  }
  co_return status;
}

}  // namespace driftless
