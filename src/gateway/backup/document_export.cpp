#include "gateway/backup/document_export.h"

#include "common/hash.h"
#include "common/passages/document_id.h"
#include "gateway/backup/shard_states.h"
#include "gateway/documents/change_state.h"
#include "gateway/documents/document_lock.h"
#include "gateway/selection/document_selection.h"
#include "gateway/selection/passage_fetch.h"
#include "gateway/selection/shard_selection.h"
#include "replication/document_locks.h"

namespace driftless {
namespace {

// A reply ends with the document that reaches this size.
constexpr size_t kFullReplyBytes = size_t{4} << 20;

using VersionsByShard = std::map<ShardId, std::vector<Version>>;

Task<Status> add_changing_documents(const GatewayContext& context, ExportState& state) {
  proto::ChangeStateRequest request;
  request.set_includes_lock_table(true);
  request.set_includes_all_unfinished_documents(true);
  const Result<proto::ChangeState> reply =
      co_await read_change_state(context, kLockShard, std::move(request));
  co_return reply.map([&](const proto::ChangeState& changes) {
    for (const proto::DocumentLock& lock : changes.lock_table().locks()) {
      state.locked_id_hashes.insert(lock.id_hashes().begin(), lock.id_hashes().end());
    }
    for (const proto::UnfinishedDocument& document : changes.unfinished_documents()) {
      state.unfinished_id_digests.insert(encode_hex(document.id_digest()));
    }
  });
}

Task<Status> list_versions(const GatewayContext& context, std::span<const std::string> document_ids,
                           std::span<VersionsByShard> documents) {
  const ShardVisitor read_shard = [&](ShardId shard) -> Task<Status> {
    const DocumentPageVisitor add_page = [&](const proto::DocumentResponse& page) {
      for (const proto::DocumentPassage& passage : page.passages()) {
        documents[passage.document_index()][shard].push_back(passage.version());
      }
      return make_ready_task(Status());
    };
    co_return co_await visit_document_passages(context, shard, document_ids, add_page);
  };
  co_return co_await visit_shards(context, kMaxConcurrentReadCount, read_shard);
}

// Whether no document is locked, and `unfinished` and `documents` are still their state.
Task<Result<bool>> are_documents_idle(const GatewayContext& context,
                                      std::span<const std::string> document_ids,
                                      const UnfinishedDocuments& unfinished,
                                      const std::vector<VersionsByShard>& documents) {
  ExportState state;
  if (const Status status = co_await add_changing_documents(context, state); !status) {
    co_return tl::unexpected(status.error());
  }
  if (std::ranges::any_of(document_ids, [&](const std::string& id) {
        return state.locked_id_hashes.contains(hash_bytes(id)) ||
               unfinished.contains(id) !=
                   state.unfinished_id_digests.contains(encode_hex(compute_id_digest(id)));
      })) {
    co_return false;
  }
  std::vector<VersionsByShard> current(document_ids.size());
  const Status status = co_await list_versions(context, document_ids, current);
  co_return status.map([&] { return current == documents; });
}

Task<Status> append_lines(const GatewayContext& context, const VersionsByShard& document,
                          std::string& lines) {
  const ShardVisitor fetch_shard = [&](ShardId shard) -> Task<Status> {
    const auto found = document.find(shard);
    if (found == document.end()) {
      co_return Status();
    }
    for (std::span<const Version> versions = found->second; !versions.empty();) {
      const auto passages = co_await fetch_leading_passages(context, shard, versions);
      if (!passages) {
        co_return tl::unexpected(passages.error());
      }
      for (const proto::StoredPassage& passage : *passages) {
        lines += format_passage_line({passage.id(), passage.text(), passage.metadata()}) + '\n';
      }
      versions = versions.subspan(passages->size());
    }
    co_return Status();
  };
  co_return co_await visit_shards(context, kMaxConcurrentReadCount, fetch_shard);
}

}  // namespace

Task<Result<ExportState>> read_export_state(const GatewayContext& context) {
  ExportState state;
  if (const Status status = co_await add_changing_documents(context, state); !status) {
    co_return tl::unexpected(status.error());
  }
  const auto shards = co_await read_shard_states(context);
  if (!shards) {
    co_return tl::unexpected(shards.error());
  }
  for (const proto::ShardStateResponse& shard : *shards) {
    state.last_versions.push_back(shard.state().last_version());
  }
  const Status status = co_await add_changing_documents(context, state);
  co_return status.map([&] { return std::move(state); });
}

Task<Result<ExportedDocuments>> export_documents(const GatewayContext& context, const ApiRequest& request,
                                                 std::span<const std::string> document_ids) {
  std::vector<VersionsByShard> documents(document_ids.size());
  UnfinishedDocuments unfinished_documents;
  const std::function<Task<Status>()> read_documents = [&]() -> Task<Status> {
    std::string no_change_id;
    Result<LockShardState> state = co_await read_lock_shard(context, document_ids, std::move(no_change_id));
    if (!state) {
      co_return tl::unexpected(state.error());
    }
    unfinished_documents = std::move(state->unfinished_documents);
    co_return co_await list_versions(context, document_ids, documents);
  };
  Status status = co_await read_documents();
  if (!status) {
    co_return tl::unexpected(status.error());
  }
  // Taking a lock is a write, which a degraded cluster may not accept.
  const Result<bool> is_idle =
      co_await are_documents_idle(context, document_ids, unfinished_documents, documents);
  if (!is_idle) {
    co_return tl::unexpected(is_idle.error());
  }
  if (!*is_idle) {
    documents.assign(document_ids.size(), {});
    DocumentLock lock(context, document_ids);
    status = co_await lock.run_locked(request, read_documents);
  }

  ExportedDocuments exported;
  while (status && exported.document_count < documents.size() && exported.lines.size() < kFullReplyBytes) {
    const size_t index = exported.document_count++;
    status = co_await append_lines(context, documents[index], exported.lines);
    if (const auto found = unfinished_documents.find(document_ids[index]);
        found != unfinished_documents.end()) {
      exported.unfinished_documents.push_back(found->second);
    }
  }
  co_return status.map([&] { return std::move(exported); });
}

}  // namespace driftless
