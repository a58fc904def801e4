#include "gateway/documents/unfinished_targets.h"

#include "common/passages/document_id.h"
#include "replication/number_ranges.h"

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

StoredIndexes group_by_document(std::span<const std::vector<proto::SelectedPassage>> targets_by_shard) {
  StoredIndexes indexes_by_id;
  for (const std::vector<proto::SelectedPassage>& targets : targets_by_shard) {
    for (const proto::SelectedPassage& target : targets) {
      if (const std::optional<PassageLocation> location = parse_passage_id(target.id())) {
        indexes_by_id[std::string(location->document_id)].push_back(location->index);
      }
    }
  }
  for (auto& [id, indexes] : indexes_by_id) {
    std::ranges::sort(indexes);
  }
  return indexes_by_id;
}

// Keeps the indexes of an earlier delete only if it has done a part of them.
void prune_deleted_indexes(proto::UnfinishedDocument& document, std::span<const uint64_t> stored_indexes) {
  if (!is_partly_deleted(document, stored_indexes)) {
    document.clear_deleted_indexes();
  }
}

}  // namespace

Task<Status> UnfinishedTargets::read_documents(std::span<const std::string> document_ids) {
  std::string no_change_id;
  Result<LockShardState> state = co_await read_lock_shard(context_, document_ids, std::move(no_change_id));
  if (!state) {
    co_return tl::unexpected(state.error());
  }
  state_ = std::move(*state);
  const Result<StoredIndexes> stored = co_await read_unfinished_indexes(document_ids);
  co_return stored.map([this](const StoredIndexes& indexes_by_id) {
    for (const auto& [id, indexes] : indexes_by_id) {
      prune_deleted_indexes(state_.unfinished_documents.at(id), indexes);
    }
  });
}

Task<Status> UnfinishedTargets::record_targets(
    std::span<const std::vector<proto::SelectedPassage>> targets_by_shard) {
  proto::ChangeStateUpdate update;
  update.set_change_position(to_underlying(state_.position));
  for (const auto& [id, indexes] : group_by_document(targets_by_shard)) {
    changed_ids_.push_back(id);
    update.add_changed_id_digests(compute_id_digest(id));
    const auto found = state_.unfinished_documents.find(id);
    const bool has_row = found != state_.unfinished_documents.end();
    if (!has_row && !is_delete()) {
      continue;
    }
    proto::UnfinishedDocument& document = *update.add_unfinished_documents();
    if (has_row) {
      record_change(change_.get_replaced_fields(), found->second);
      document = found->second;
    }
    document.set_id_digest(compute_id_digest(id));
    for (size_t index = 0; is_delete() && index < indexes.size(); ++index) {
      add_number(*document.mutable_deleted_indexes(), indexes[index]);
    }
  }
  if (update.changed_id_digests().empty()) {
    co_return Status();
  }
  co_return co_await lock_.commit_state(change_.get_request(), std::move(update));
}

Task<Status> UnfinishedTargets::finish_deleted_documents() {
  if (changed_ids_.empty() || !is_delete()) {
    co_return Status();
  }
  const Result<StoredIndexes> stored = co_await read_unfinished_indexes(changed_ids_);
  if (!stored) {
    co_return tl::unexpected(stored.error());
  }
  proto::ChangeStateUpdate update;
  for (const std::string& id : changed_ids_) {
    proto::UnfinishedDocument& document = state_.unfinished_documents[id];
    document.set_id_digest(compute_id_digest(id));
    const auto found = stored->find(id);
    const auto indexes = found == stored->end() ? std::span<const uint64_t>() : found->second;
    prune_deleted_indexes(document, indexes);
    const bool is_finished =
        indexes.empty() || (document.change_id().empty() && document.deleted_indexes().empty());
    *(is_finished ? update.add_finished_documents() : update.add_unfinished_documents()) = document;
  }
  co_return co_await lock_.commit_state(change_.get_request(), std::move(update));
}

Task<Result<StoredIndexes>> UnfinishedTargets::read_unfinished_indexes(
    std::span<const std::string> document_ids) const {
  std::vector<std::string> ids;
  std::ranges::copy_if(document_ids, std::back_inserter(ids),
                       [this](const std::string& id) { return state_.unfinished_documents.contains(id); });
  co_return co_await read_stored_indexes(context_, ids);
}

}  // namespace driftless
