#include "gateway/documents/filtered_delete.h"

#include "gateway/documents/target_traversal.h"
#include "gateway/write/shard_write.h"

namespace driftless {
namespace {

// The log applies each delete only if the passage still exists and still matches condition_filter.
Task<Status> delete_passages(const GatewayContext& context, const ApiRequest& request,
                             const TargetBatch& targets, ChangeAudit& deletions) {
  proto::WriteBatch batch;
  if (targets.lock != nullptr) {
    targets.lock->add_fencing_token(batch);
  }
  for (const proto::SelectedPassage& passage : targets.passages) {
    proto::Mutation& mutation = *batch.add_mutations();
    mutation.set_id(passage.id());
    mutation.set_is_delete(true);
    mutation.mutable_condition()->mutable_if_match()->set_matches_any(true);
  }
  identify_batch(batch, targets.condition_filter);
  const ClientConnection connection = request.http.connection;
  const auto reply = co_await commit_to_shard(context, targets.shard, std::move(batch), connection);
  co_return reply.and_then([&](const proto::WriteResponse& response) -> Status {
    for (int index = 0; index < response.versions_size(); ++index) {
      if (check_mutation_applied(response.versions(index))) {
        DRIFTLESS_RETURN_IF_ERROR(deletions.record_id(targets.passages[index].id()));
      }
    }
    return {};
  });
}

}  // namespace

Task<Status> delete_targets(const GatewayContext& context, const ApiRequest& request,
                            const WriteTargets& targets, ChangeAudit& deletions) {
  bool has_sent_mutations = false;
  const TargetVisitor delete_batch = [&](const TargetBatch& batch) {
    has_sent_mutations = true;
    return delete_passages(context, request, batch, deletions);
  };
  const Status status = co_await visit_targets_for_write(context, request, targets, nullptr, delete_batch);
  if (status || (!has_sent_mutations && status.error().code == ErrorCode::kOverloaded)) {
    co_return status;
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "the delete stopped after {} or more passages, so repeat it: {}",
                       deletions.get_passage_count(), status.error().message);
}

}  // namespace driftless
