#include "gateway/documents/change_state.h"

#include "common/hash.h"
#include "common/passages/unicode.h"
#include "gateway/routing/replica_call.h"
#include "gateway/selection/shard_selection.h"
#include "replication/deduplication.h"
#include "replication/document_locks.h"

namespace driftless {

uint64_t hash_field_name(std::string_view name) {
  return hash_identifier(normalize_text(name));
}

std::string compute_change_id(const WriteOrigin& origin, std::string_view route, std::string_view content) {
  // No header value or key name contains a line feed.
  return origin.idempotency_key.empty()
             ? ""
             : derive_change_id(
                   compute_sha256(content),
                   fmt::format("{}\n{}\n{}", route, origin.caller.key_name, origin.idempotency_key));
}

std::string derive_change_id(std::string_view change_id, std::string_view part) {
  return change_id.empty() ? "" : compute_id_digest(std::string(change_id).append(part));
}

std::string compute_id_digest(std::string_view document_id) {
  return compute_sha256(document_id).substr(0, kRequestIdBytes);
}

Task<Result<proto::ChangeState>> read_change_state(const GatewayContext& context, ShardId shard,
                                                   proto::ChangeStateRequest request) {
  proto::DocumentRequest message;
  message.set_shard(to_underlying(shard));
  *message.mutable_state() = std::move(request);
  auto reply = co_await call_any_replica<proto::DocumentResponse>(
      context, shard, message, Clock::now() + kShardReadTimeout, kShardReadHedgeDelay);
  co_return reply.map([](proto::DocumentResponse& response) { return std::move(*response.mutable_state()); });
}

Task<Result<LockShardState>> read_lock_shard(const GatewayContext& context,
                                             std::span<const std::string> document_ids,
                                             std::string change_id) {
  proto::ChangeStateRequest request;
  request.set_change_id(std::move(change_id));
  std::map<std::string, std::string_view> ids_by_digest;
  for (const std::string& id : document_ids) {
    request.add_id_digests(ids_by_digest.emplace(compute_id_digest(id), id).first->first);
  }
  const Result<proto::ChangeState> reply =
      co_await read_change_state(context, kLockShard, std::move(request));
  co_return reply.map([&](const proto::ChangeState& state) {
    LockShardState result{.position = LogPosition{state.applied_position()}};
    for (const proto::UnfinishedDocument& document : state.unfinished_documents()) {
      result.unfinished_documents.emplace(ids_by_digest.at(document.id_digest()), document);
    }
    if (state.has_record()) {
      result.record = state.record();
    }
    return result;
  });
}

Task<Result<std::vector<proto::ChangeState>>> read_progress(const GatewayContext& context,
                                                            const std::string& change_id) {
  proto::ChangeStateRequest request;
  request.set_progress_id(derive_progress_id(change_id));
  request.set_includes_lock_table(true);
  std::vector<proto::ChangeState> states(context.topology_source.get_shard_count());
  const ShardVisitor read_shard = [&](ShardId shard) -> Task<Status> {
    Result<proto::ChangeState> reply = co_await read_change_state(context, shard, request);
    co_return reply.map([&](proto::ChangeState& state) { states[to_underlying(shard)] = std::move(state); });
  };
  const Status status = co_await visit_shards(context, kMaxConcurrentReadCount, read_shard);
  co_return status.map([&] { return std::move(states); });
}

}  // namespace driftless
