#include "gateway/documents/unfinished_targets.h"

#include "common/passages/document_id.h"
#include "gateway/selection/document_selection.h"
#include "gateway/selection/shard_selection.h"

namespace driftless {
namespace {

void record_change(const std::optional<proto::ReplacedFields>& updated_fields,
                   proto::UnfinishedDocument& document) {
  if (!updated_fields) {
    document.set_has_deleted_passages(true);
    return;
  }
  for (const uint64_t hash : updated_fields->hashes()) {
    if (std::ranges::count(document.updated_field_hashes(), hash) == 0) {
      document.add_updated_field_hashes(hash);
    }
  }
}

}  // namespace

Task<Status> UnfinishedTargets::read_documents(std::span<const std::string> document_ids) {
  std::string no_change_id;
  Result<LockShardState> state = co_await read_lock_shard(context_, document_ids, std::move(no_change_id));
  co_return state.map([this](LockShardState& found) { unchanged_ = std::move(found.unfinished_documents); });
}

Task<Status> UnfinishedTargets::record_targets(
    std::span<const std::vector<proto::SelectedPassage>> targets_by_shard) {
  proto::ChangeStateUpdate update;
  for (const std::vector<proto::SelectedPassage>& targets : targets_by_shard) {
    for (const proto::SelectedPassage& target : targets) {
      const std::optional<PassageLocation> location = parse_passage_id(target.id());
      const auto found = location ? unchanged_.find(location->document_id) : unchanged_.end();
      if (found != unchanged_.end()) {
        record_change(change_.get_replaced_fields(), found->second);
        *update.add_unfinished_documents() = found->second;
        changed_.insert(unchanged_.extract(found));
      }
    }
  }
  if (update.unfinished_documents().empty()) {
    co_return Status();
  }
  co_return co_await lock_.commit_state(change_.get_request(), std::move(update));
}

Task<Status> UnfinishedTargets::finish_deleted_documents() {
  if (changed_.empty() || change_.get_replaced_fields()) {
    co_return Status();
  }
  std::vector<std::string> ids;
  for (const auto& [id, document] : changed_) {
    ids.push_back(id);
  }
  const DocumentPageVisitor remove_stored = [&](const proto::DocumentResponse& page) {
    for (const proto::DocumentPassage& passage : page.passages()) {
      changed_.erase(ids[passage.document_index()]);
    }
    return make_ready_task(Status());
  };
  const ShardVisitor read_shard = [&](ShardId shard) {
    return visit_document_passages(context_, shard, ids, remove_stored);
  };
  if (const Status status = co_await visit_shards(context_, kMaxConcurrentReadCount, read_shard); !status) {
    co_return status;
  }
  proto::ChangeStateUpdate update;
  for (const auto& [id, document] : changed_) {
    *update.add_finished_documents() = document;
  }
  co_return co_await lock_.commit_state(change_.get_request(), std::move(update));
}

}  // namespace driftless
