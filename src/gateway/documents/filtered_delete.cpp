#include "gateway/documents/filtered_delete.h"

#include "gateway/documents/document_lock.h"
#include "gateway/selection/shard_selection.h"
#include "gateway/write/shard_write.h"

namespace driftless {
namespace {

// The log applies each delete only if the passage still exists and still matches condition_filter.
Task<Status> delete_passages(const GatewayContext& context, const ApiRequest& request, ShardId shard,
                             std::span<const proto::SelectedPassage> passages,
                             const std::string& condition_filter, const DocumentLock& lock,
                             ChangeAudit& deletions) {
  proto::WriteBatch batch;
  *batch.mutable_fencing_token() = lock.get_fencing_token();
  for (const proto::SelectedPassage& passage : passages) {
    proto::Mutation& mutation = *batch.add_mutations();
    mutation.set_id(passage.id());
    mutation.set_is_delete(true);
    mutation.mutable_condition()->mutable_if_match()->set_matches_any(true);
  }
  identify_batch(batch, {.caller = {.mandatory_filter = condition_filter}}, 0, 0);
  const ClientConnection connection = request.http.connection;
  const auto reply = co_await commit_to_shard(context, shard, std::move(batch), connection);
  co_return reply.and_then([&](const proto::WriteResponse& response) -> Status {
    for (int index = 0; index < response.versions_size(); ++index) {
      if (check_mutation_applied(response.versions(index))) {
        DRIFTLESS_RETURN_IF_ERROR(deletions.record_id(passages[index].id()));
      }
    }
    return {};
  });
}

}  // namespace

Task<Status> delete_targets(const GatewayContext& context, const ApiRequest& request,
                            const WriteTargets& targets, ChangeAudit& deletions) {
  DocumentLock lock(context, targets.get_document_ids());
  const ShardVisitor delete_in_shard = [&](ShardId shard) -> Task<Status> {
    const WriteTargets::Visitor delete_batch = [&](std::span<const proto::SelectedPassage> passages,
                                                   const std::string& condition_filter) {
      return delete_passages(context, request, shard, passages, condition_filter, lock, deletions);
    };
    co_return co_await targets.visit_shard_targets(shard, delete_batch);
  };
  const std::function<Task<Status>()> delete_all = [&] {
    return visit_shards(context, targets.get_write_concurrency(), delete_in_shard);
  };
  co_return co_await lock.run_locked(request, delete_all);
}

}  // namespace driftless
