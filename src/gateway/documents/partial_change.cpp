#include "gateway/documents/partial_change.h"

#include "common/passages/document_id.h"
#include "gateway/documents/filter_marks.h"
#include "gateway/documents/incomplete_documents.h"
#include "gateway/documents/target_traversal.h"
#include "replication/document_locks.h"

namespace driftless {
namespace {

// Returns the incomplete documents that have a target and an update's mark. A row has only the digest of its
// document's ID, so this lists all targets if any such mark exists.
Task<Result<UnfinishedDocuments>> find_marked_documents(const GatewayContext& context,
                                                        const WriteTargets& targets) {
  proto::ChangeStateRequest request;
  request.set_includes_all_unfinished_documents(true);
  const Result<proto::ChangeState> state =
      co_await read_change_state(context, kLockShard, std::move(request));
  if (!state) {
    co_return tl::unexpected(state.error());
  }
  std::map<std::string_view, const proto::UnfinishedDocument*> rows_by_digest;
  for (const proto::UnfinishedDocument& row : state->unfinished_documents()) {
    if (row.has_update_mark()) {
      rows_by_digest.emplace(row.id_digest(), &row);
    }
  }
  UnfinishedDocuments documents;
  if (rows_by_digest.empty()) {
    co_return documents;
  }
  const TargetVisitor add_documents = [&](const TargetBatch& batch) {
    for (const proto::SelectedPassage& passage : batch.passages) {
      if (const std::optional<PassageLocation> location = parse_passage_id(passage.id())) {
        if (const auto row = rows_by_digest.find(compute_id_digest(location->document_id));
            row != rows_by_digest.end()) {
          documents.try_emplace(std::string(location->document_id), *row->second);
        }
      }
    }
    return make_ready_task(Status());
  };
  if (const Status status = co_await visit_targets_for_read(context, targets, add_documents); !status) {
    co_return tl::unexpected(status.error());
  }
  co_return co_await select_incomplete_documents(context, std::move(documents));
}

// The caller holds the lock of document_ids, so no update of them is running.
Task<Status> check_locked_documents(const GatewayContext& context, std::span<const std::string> document_ids,
                                    const Filter& filter, const Caller& caller,
                                    const MetadataChange* metadata_change) {
  std::string no_change_id;
  const Result<LockShardState> state =
      co_await read_lock_shard(context, document_ids, std::move(no_change_id));
  if (!state) {
    co_return tl::unexpected(state.error());
  }
  const Result<StoredDocuments> stored = co_await StoredDocuments::read(context, document_ids);
  if (!stored) {
    co_return tl::unexpected(stored.error());
  }
  co_return co_await run_work(&context.workers, [&]() -> Status {
    for (const auto& [id, row] : state->unfinished_documents) {
      if (stored->is_partly_updated(id, row.update_mark())) {
        const std::set<uint64_t> matches = stored->list_matching_indexes(id, filter);
        const std::set<std::string> unselected = stored->list_unselected_metadata(
            id, row.update_mark(), [&](uint64_t index) { return matches.contains(index); });
        DRIFTLESS_RETURN_IF_ERROR(check_unselected_metadata(id, unselected, caller, metadata_change));
      }
    }
    return {};
  });
}

}  // namespace

Status check_unselected_metadata(const std::string& document_id,
                                 const std::set<std::string>& unselected_metadata, const Caller& caller,
                                 const MetadataChange* metadata_change) {
  const Result<Filter> mandatory_filter = parse_filter_text(caller.mandatory_filter);
  DRIFTLESS_RETURN_IF_ERROR(mandatory_filter);
  // A hidden passage always counts as changed, so that the result does not depend on its values.
  if (std::ranges::all_of(unselected_metadata, [&](const std::string& metadata) {
        proto::StoredPassage passage;
        passage.set_metadata(metadata);
        return check_metadata_visible(metadata, *mandatory_filter) && metadata_change != nullptr &&
               metadata_change->apply_to(passage) == metadata;
      })) {
    return {};
  }
  return make_error(
      ErrorCode::kConflict,
      "the filter matches only a part of the document \"{}\", which an interrupted update has partly "
      "changed: first apply that update in a new request whose filter has only this document's ID",
      document_id);
}

Task<Result<std::optional<std::string>>> find_partial_change(const GatewayContext& context,
                                                             const ApiRequest& request,
                                                             const WriteTargets& targets,
                                                             const MetadataChange* metadata_change) {
  const Result<UnfinishedDocuments> documents = co_await find_marked_documents(context, targets);
  if (!documents) {
    co_return tl::unexpected(documents.error());
  }
  Status status;
  for (auto next = documents->begin(); status && next != documents->end();) {
    std::vector<std::string> ids;
    for (; next != documents->end() && ids.size() < kMaxLockedDocumentCount; ++next) {
      ids.push_back(next->first);
    }
    DocumentLock lock(context, ids);
    const std::function<Task<Status>()> check_documents = [&] {
      return check_locked_documents(context, ids, targets.get_filter().parsed, request.caller,
                                    metadata_change);
    };
    status = co_await lock.run_locked(request, check_documents);
  }
  if (!status && status.error().code == ErrorCode::kConflict) {
    co_return std::optional(status.error().message);
  }
  co_return status.map([] { return std::optional<std::string>(); });
}

}  // namespace driftless
