#include "gateway/documents/filtered_delete.h"

#include "gateway/documents/target_traversal.h"
#include "gateway/write/shard_write.h"

namespace driftless {
namespace {

// The log applies each delete only if the passage still exists and still matches condition_filter.
Task<Status> delete_passages(FilterChange& change, const TargetBatch& targets, ChangeAudit& deletions) {
  proto::WriteBatch batch;
  std::vector<std::string_view> ids;
  for (const proto::SelectedPassage& passage : targets.passages) {
    if (change.is_later_write(targets.shard, passage.version())) {
      change.record_left_match();
      continue;
    }
    ids.emplace_back(passage.id());
    proto::Mutation& mutation = add_mutation(batch, {.passage = {passage.id()}, .is_delete = true});
    mutation.set_deletes_document(targets.whole_document_passage_ids != nullptr &&
                                  targets.whole_document_passage_ids->contains(passage.id()));
    if (change.is_continued()) {
      mutation.mutable_condition()->mutable_if_match()->add_versions(passage.version());
    } else {
      mutation.mutable_condition()->mutable_if_match()->set_matches_any(true);
    }
  }
  if (ids.empty()) {
    co_return Status();
  }
  identify_batch(batch, targets.condition_filter);
  const auto reply = co_await change.commit_batch(targets.shard, std::move(batch), targets.lock);
  co_return reply.and_then([&](const proto::WriteResponse& response) -> Status {
    for (int index = 0; index < response.versions_size(); ++index) {
      if (check_mutation_applied(response.versions(index))) {
        DRIFTLESS_RETURN_IF_ERROR(deletions.record_id(ids[index]));
      } else if (change.is_continued()) {
        change.record_left_match();
      }
    }
    return {};
  });
}

}  // namespace

Task<Result<uint64_t>> delete_targets(const GatewayContext& context, const ApiRequest& request,
                                      const std::string& change_id, const WriteTargets& targets,
                                      ChangeAudit& deletions) {
  FilterChange change(context, request, change_id, nullptr, deletions);
  const TargetVisitor delete_batch = [&](const TargetBatch& batch) {
    return delete_passages(change, batch, deletions);
  };
  const std::function<Task<Status>()> work = [&] {
    return visit_targets_for_write(context, change, targets, delete_batch);
  };
  std::vector<std::string> no_lock_ids;
  co_return co_await change.apply_once(std::move(no_lock_ids), work);
}

}  // namespace driftless
