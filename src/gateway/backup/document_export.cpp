#include "gateway/backup/document_export.h"

#include <absl/container/btree_map.h>

#include "common/hash.h"
#include "common/passages/document_id.h"
#include "gateway/backup/shard_states.h"
#include "gateway/documents/document_lock.h"
#include "gateway/documents/incomplete_documents.h"
#include "gateway/selection/document_selection.h"
#include "gateway/selection/passage_fetch.h"
#include "gateway/selection/shard_selection.h"
#include "replication/document_locks.h"

namespace driftless {
namespace {

// A reply ends with the document that reaches this size.
constexpr size_t kFullReplyBytes = size_t{4} << 20;
constexpr std::chrono::milliseconds kLockPollInterval{100};

// The N of each passage ID#N, by shard and version.
using VersionsByShard = std::map<ShardId, absl::btree_map<Version, uint64_t>>;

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
        documents[passage.document_index()][shard].emplace(passage.version(), passage.passage_index());
      }
      return make_ready_task(Status());
    };
    co_return co_await visit_document_passages(context, shard, document_ids, add_page);
  };
  co_return co_await visit_shards(context, kMaxConcurrentReadCount, read_shard);
}

// Returns the tokens of the locks on any of document_ids.
Task<Result<std::vector<uint64_t>>> read_lock_tokens(const GatewayContext& context,
                                                     std::span<const std::string> document_ids) {
  proto::ChangeStateRequest request;
  request.set_includes_lock_table(true);
  const auto reply = co_await read_change_state(context, kLockShard, std::move(request));
  co_return reply.map([&](const proto::ChangeState& state) {
    std::vector<uint64_t> tokens;
    for (const proto::DocumentLock& lock : state.lock_table().locks()) {
      if (std::ranges::any_of(document_ids, [&](const std::string& id) {
            return std::binary_search(lock.id_hashes().begin(), lock.id_hashes().end(), hash_bytes(id));
          })) {
        tokens.push_back(lock.token());
      }
    }
    return tokens;
  });
}

// Whether a gateway that is alive may hold a lock on one of the documents. Only a write removes the lock of a
// crashed gateway, so locks count as absent if none is renewed or released within the time that revokes them.
Task<Result<bool>> has_live_lock(const GatewayContext& context, std::span<const std::string> document_ids) {
  const auto first_tokens = co_await read_lock_tokens(context, document_ids);
  if (!first_tokens) {
    co_return tl::unexpected(first_tokens.error());
  }
  const TimePoint deadline = Clock::now() + kContendedLockTimeout;
  for (bool has_expired = first_tokens->empty(); !has_expired;) {
    co_await sleep_for(kLockPollInterval);
    has_expired = Clock::now() > deadline;
    const auto tokens = co_await read_lock_tokens(context, document_ids);
    if (!tokens || *tokens != *first_tokens) {
      co_return tokens.map([](const std::vector<uint64_t>&) { return true; });
    }
  }
  co_return false;
}

// Whether no request is writing the documents, and `documents` is still their state.
Task<Result<bool>> are_documents_idle(const GatewayContext& context,
                                      std::span<const std::string> document_ids,
                                      const std::vector<VersionsByShard>& documents) {
  const Result<bool> is_locked = co_await has_live_lock(context, document_ids);
  if (!is_locked || *is_locked) {
    co_return is_locked.map(std::logical_not());
  }
  std::vector<VersionsByShard> current(document_ids.size());
  const Status status = co_await list_versions(context, document_ids, current);
  co_return status.map([&] { return current == documents; });
}

// Appends the passages after exported_versions, and advances those. Returns false if lines is full before all
// are appended.
Task<Result<bool>> append_lines(const GatewayContext& context, const VersionsByShard& document,
                                std::vector<Version>& exported_versions, size_t max_bytes,
                                std::string& lines) {
  bool is_complete = true;
  size_t escape_count = 0;  // The reply holds lines as a JSON string.
  const ShardVisitor fetch_shard = [&](ShardId shard) -> Task<Status> {
    const auto found = document.find(shard);
    if (found == document.end()) {
      co_return Status();
    }
    Version& exported_version = exported_versions[to_underlying(shard)];
    std::vector<Version> missing_versions;
    for (auto entry = found->second.upper_bound(exported_version); entry != found->second.end(); ++entry) {
      missing_versions.push_back(entry->first);
    }
    std::span<const Version> versions = missing_versions;
    while (!versions.empty() && lines.size() + escape_count < max_bytes) {
      const auto passages = co_await fetch_leading_passages(context, shard, versions);
      if (!passages) {
        co_return tl::unexpected(passages.error());
      }
      for (const proto::StoredPassage& passage : *passages) {
        const std::string line = format_passage_line({passage.id(), passage.text(), passage.metadata()});
        escape_count += std::ranges::count(line, '"') + std::ranges::count(line, '\\') + 1;
        lines.append(line).push_back('\n');
      }
      exported_version = versions[passages->size() - 1];
      versions = versions.subspan(passages->size());
    }
    is_complete &= versions.empty();
    co_return Status();
  };
  const Status status = co_await visit_shards(context, kMaxConcurrentReadCount, fetch_shard);
  co_return status.map([&] { return is_complete; });
}

std::vector<uint64_t> list_passage_indexes(const VersionsByShard& document) {
  std::vector<uint64_t> indexes;
  for (const auto& [shard, indexes_by_version] : document) {
    for (const auto& [version, index] : indexes_by_version) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

proto::FilterMark make_exported_mark(proto::FilterMark mark) {
  mark.clear_shards();
  mark.clear_last_versions();
  mark.set_ignores_versions(true);
  return mark;
}

// The row's other fields refer to versions and records that a backup lacks. A restored row of a write is
// therefore incomplete until the next write, and one of a change by filter while the passages show it.
proto::UnfinishedDocument make_exported_row(const proto::UnfinishedDocument& document) {
  proto::UnfinishedDocument row;
  row.set_id_digest(document.id_digest());
  if (!document.change_id().empty()) {
    row.set_change_id(document.id_digest());
  }
  if (document.has_delete_mark()) {
    *row.mutable_delete_mark() = make_exported_mark(document.delete_mark());
  }
  if (document.has_update_mark()) {
    *row.mutable_update_mark() = make_exported_mark(document.update_mark());
  }
  return row;
}

}  // namespace

Task<Result<ExportState>> read_export_state(const GatewayContext& context) {
  ExportState state;
  if (const Status status = co_await add_changing_documents(context, state); !status) {
    co_return tl::unexpected(status.error());
  }
  const std::string no_change_id;
  const auto shards = co_await read_progress(context, no_change_id);
  if (!shards) {
    co_return tl::unexpected(shards.error());
  }
  for (const proto::ChangeState& shard : *shards) {
    state.last_versions.push_back(shard.last_version());
    state.max_deleted_first_versions.push_back(shard.lock_table().max_deleted_first_version());
  }
  const Status status = co_await add_changing_documents(context, state);
  co_return status.map([&] { return std::move(state); });
}

Task<Result<ExportedDocuments>> export_documents(const GatewayContext& context, const ApiRequest& request,
                                                 const DocumentExportRequest& export_request) {
  // The listing may miss a put after these versions, although it has later ones.
  const auto listed_shards = co_await read_shard_states(context);
  if (!listed_shards) {
    co_return tl::unexpected(listed_shards.error());
  }
  const std::span<const std::string> document_ids = export_request.document_ids;
  std::vector<VersionsByShard> documents(document_ids.size());
  UnfinishedDocuments unfinished_documents;
  const std::function<Task<Status>()> read_documents = [&]() -> Task<Status> {
    if (const Status status = co_await list_versions(context, document_ids, documents); !status) {
      co_return status;
    }
    Result<UnfinishedDocuments> incomplete = co_await read_incomplete_documents(context, document_ids);
    co_return incomplete.map([&](UnfinishedDocuments& rows) { unfinished_documents = std::move(rows); });
  };
  Status status = co_await read_documents();
  if (!status) {
    co_return tl::unexpected(status.error());
  }
  // Taking a lock is a write, which a degraded cluster may not accept.
  const Result<bool> is_idle = co_await are_documents_idle(context, document_ids, documents);
  if (!is_idle) {
    co_return tl::unexpected(is_idle.error());
  }
  if (!*is_idle) {
    documents.assign(document_ids.size(), {});
    DocumentLock lock(context, document_ids);
    status = co_await lock.run_locked(request, read_documents);
  }
  if (!status) {
    co_return tl::unexpected(status.error());
  }

  ExportedDocuments exported;
  for (size_t index = 0; index < documents.size() && exported.lines.size() < kFullReplyBytes; ++index) {
    const size_t previous_size_bytes = exported.lines.size();
    std::vector<Version> versions = export_request.exported_versions;
    const Result<bool> is_complete =
        co_await append_lines(context, documents[index], versions, export_request.max_bytes, exported.lines);
    if (!is_complete) {
      co_return tl::unexpected(is_complete.error());
    }
    if (!*is_complete && index > 0) {
      exported.lines.resize(previous_size_bytes);
      break;
    }
    if (!*is_complete) {
      for (size_t shard = 0; shard < versions.size(); ++shard) {
        exported.exported_versions.push_back(
            std::min(versions[shard], (*listed_shards)[shard].state().last_version()));
      }
      break;
    }
    exported.passage_indexes.push_back(list_passage_indexes(documents[index]));
    if (const auto found = unfinished_documents.find(document_ids[index]);
        found != unfinished_documents.end()) {
      exported.unfinished_documents.push_back(make_exported_row(found->second));
    }
  }
  co_return exported;
}

}  // namespace driftless
