#include "gateway/documents/unfinished_targets.h"

#include "common/passages/document_id.h"
#include "gateway/documents/partial_change.h"
#include "gateway/write/write_batch.h"

namespace driftless {
namespace {

std::map<std::string, DocumentTargets> group_by_document(
    std::span<const std::vector<proto::SelectedPassage>> targets_by_shard) {
  std::map<std::string, DocumentTargets> targets_by_id;
  for (uint32_t shard = 0; shard < targets_by_shard.size(); ++shard) {
    for (const proto::SelectedPassage& target : targets_by_shard[shard]) {
      if (const std::optional<PassageLocation> location = parse_passage_id(target.id())) {
        targets_by_id[std::string(location->document_id)][location->index] = {ShardId{shard},
                                                                              target.version()};
      }
    }
  }
  return targets_by_id;
}

bool has_unfinished_change(const proto::UnfinishedDocument& document) {
  return !document.change_id().empty() || document.has_delete_mark() || document.has_update_mark();
}

}  // namespace

Task<Status> UnfinishedTargets::read_documents(std::span<const std::string> document_ids) {
  std::string no_change_id;
  Result<LockShardState> state = co_await read_lock_shard(context_, document_ids, std::move(no_change_id));
  if (!state) {
    co_return tl::unexpected(state.error());
  }
  state_ = std::move(*state);
  co_return co_await prune_marks(document_ids);
}

Task<Status> UnfinishedTargets::record_targets(
    std::span<const std::vector<proto::SelectedPassage>> targets_by_shard,
    std::span<const std::string> absent_ids) {
  std::map<std::string, DocumentTargets> targets_by_id = group_by_document(targets_by_shard);
  for (size_t index = 0; is_delete() && index < absent_ids.size(); ++index) {
    targets_by_id.try_emplace(absent_ids[index]);
  }
  proto::ChangeStateUpdate update;
  for (const auto& [id, targets] : targets_by_id) {
    if (const Status status = check_whole_document(id, targets); !status) {
      co_return status;
    }
    changed_ids_.push_back(id);
    update.add_changed_id_digests(compute_id_digest(id));
    proto::UnfinishedDocument& row = state_.unfinished_documents[id];
    row.set_id_digest(compute_id_digest(id));
    record_change(row);
    proto::UnfinishedDocument& document = *update.add_unfinished_documents() = row;
    proto::FilterMark& mark = is_delete() ? *document.mutable_delete_mark() : *document.mutable_update_mark();
    for (const auto& [index, target] : targets) {
      add_mark_target(mark, index, target.first, target.second);
    }
    if (const std::optional<proto::ReplacedFields>& fields = change_.get_replaced_fields()) {
      add_mark_fields(mark, *fields);
    }
  }
  if (update.changed_id_digests().empty()) {
    co_return Status();
  }
  change_.register_update(lock_);
  co_return co_await lock_.commit_state(change_.get_request(), std::move(update));
}

Task<Status> UnfinishedTargets::finish_documents() {
  if (changed_ids_.empty()) {
    co_return Status();
  }
  if (const Status status = co_await prune_marks(changed_ids_); !status) {
    co_return status;
  }
  proto::ChangeStateUpdate update;
  for (const std::string& id : changed_ids_) {
    const proto::UnfinishedDocument& document = state_.unfinished_documents.at(id);
    const bool is_finished = !has_unfinished_change(document) || !stored_.has_passages(id);
    *(is_finished ? update.add_finished_documents() : update.add_unfinished_documents()) = document;
  }
  co_return co_await lock_.commit_state(change_.get_request(), std::move(update));
}

Task<Status> UnfinishedTargets::prune_marks(std::span<const std::string> document_ids) {
  std::vector<std::string> ids;
  std::ranges::copy_if(document_ids, std::back_inserter(ids), [this](const std::string& id) {
    const auto found = state_.unfinished_documents.find(id);
    return found != state_.unfinished_documents.end() && has_unfinished_change(found->second);
  });
  Result<StoredDocuments> stored = co_await StoredDocuments::read(context_, ids);
  co_return stored.map([&](StoredDocuments& passages) {
    for (const std::string& id : ids) {
      proto::UnfinishedDocument& document = state_.unfinished_documents.at(id);
      if (!passages.is_partly_deleted(id, document.delete_mark())) {
        document.clear_delete_mark();
      }
      if (!passages.is_partly_updated(id, document.update_mark())) {
        document.clear_update_mark();
      }
    }
    stored_ = std::move(passages);
  });
}

Status UnfinishedTargets::check_whole_document(const std::string& id, const DocumentTargets& targets) const {
  const auto row = state_.unfinished_documents.find(id);
  if (row == state_.unfinished_documents.end() || !row->second.has_update_mark() ||
      (change_.is_continued() && row->second.filter_change_id() == change_.get_change_id())) {
    return {};
  }
  const std::set<std::string> unselected = stored_.list_unselected_metadata(
      id, row->second.update_mark(), [&](uint64_t index) { return targets.contains(index); });
  return check_unselected_metadata(id, unselected, change_.get_request().caller,
                                   change_.get_metadata_change());
}

void UnfinishedTargets::record_change(proto::UnfinishedDocument& document) const {
  if (!has_unfinished_change(document)) {
    document.set_filter_change_id(change_.get_change_id());
  } else if (document.filter_change_id() != change_.get_change_id()) {
    document.clear_filter_change_id();
  }
  if (is_delete()) {
    document.set_has_deleted_passages(true);
    return;
  }
  document.set_has_updated_passages(true);
  if (document.has_delete_mark()) {
    document.mutable_delete_mark()->set_ignores_versions(true);
  }
  if (document.has_update_mark()) {
    document.mutable_update_mark()->set_ignores_versions(true);
  }
}

}  // namespace driftless
