#include "gateway/changes/document_field_announcement.h"

#include "gateway/selection/shard_selection.h"
#include "gateway/write/shard_write.h"

namespace driftless {
namespace {

Task<Status> commit_document_field_use(const GatewayContext& context, proto::DocumentFieldUse use) {
  const ShardVisitor commit_use = [&](ShardId shard) -> Task<Status> {
    proto::WriteBatch batch;
    batch.mutable_filter_change()->set_document_field_use(use);
    const ClientConnection no_client;
    const auto reply = co_await commit_to_shard(context, shard, std::move(batch), no_client);
    co_return reply ? Status() : tl::unexpected(reply.error());
  };
  co_return co_await visit_shards(context, SIZE_MAX, commit_use);
}

// After a failure, the next rejected write starts over.
Task<> run_announcement(const GatewayContext& context) {
  const Status status = co_await commit_document_field_use(context, proto::DOCUMENT_FIELD_ANNOUNCED);
  if (status) {
    std::ignore = co_await commit_document_field_use(context, proto::DOCUMENT_FIELD_SHARED);
  }
  context.is_announcing_document_field = false;
}

}  // namespace

void announce_document_field(const GatewayContext& context) {
  if (!std::exchange(context.is_announcing_document_field, true)) {
    spawn_task(context.cluster_loop, run_announcement(context));
  }
}

}  // namespace driftless
