#include "gateway/documents/document_read.h"

#include <map>

#include "common/passages/document_id.h"
#include "gateway/documents/change_state.h"
#include "gateway/documents/document_lock.h"
#include "gateway/selection/document_selection.h"
#include "gateway/selection/shard_selection.h"
#include "gateway/write/write_batch.h"

namespace driftless {
namespace {

Task<Result<PassagePage>> select_passages(const GatewayContext& context, const DocumentRange& range,
                                          const Filter& mandatory_filter) {
  std::map<uint64_t, Version> versions;  // By passage index. One more than the limit shows that more follow.
  bool has_passage = false;
  const DocumentPageVisitor add_page = [&](const proto::DocumentResponse& page) {
    std::vector<bool> is_visible;
    for (const std::string& metadata : page.metadata()) {
      is_visible.push_back(check_metadata_visible(metadata, mandatory_filter).has_value());
    }
    for (const proto::DocumentPassage& passage : page.passages()) {
      has_passage |= is_visible[passage.metadata_index()];
      if (is_visible[passage.metadata_index()] && passage.passage_index() >= range.start_index) {
        versions.emplace(passage.passage_index(), passage.version());
      }
      if (versions.size() > range.limit + 1) {
        versions.erase(std::prev(versions.end()));
      }
    }
    return make_ready_task(Status());
  };
  const ShardVisitor read_shard = [&](ShardId shard) {
    return visit_document_passages(context, shard, std::span(&range.document_id, 1), add_page);
  };
  if (const Status status = co_await visit_shards(context, kMaxConcurrentReadCount, read_shard); !status) {
    co_return tl::unexpected(status.error());
  }
  if (!has_passage) {
    co_return make_error(ErrorCode::kNotFound, "no document has the id \"{}\"", range.document_id);
  }
  PassagePage page{.is_last = versions.size() <= range.limit};
  for (const auto& [index, version] : versions) {
    if (page.passages.size() < range.limit) {
      page.passages.emplace_back().set_id(format_passage_id({range.document_id, index}));
      page.passages.back().set_version(version);
    }
  }
  co_return page;
}

Task<Result<bool>> is_document_unfinished(const GatewayContext& context, const std::string& id) {
  std::string no_change_id;
  const auto state = co_await read_lock_shard(context, std::span(&id, 1), std::move(no_change_id));
  co_return state.map([](const LockShardState& found) { return !found.unfinished_documents.empty(); });
}

// Fails with kConflict if the document is unfinished after the selection. A hidden document is not found,
// whatever its state.
Task<Result<PassagePage>> select_finished_passages(const GatewayContext& context, const DocumentRange& range,
                                                   const Filter& mandatory_filter) {
  Result<PassagePage> page = co_await select_passages(context, range, mandatory_filter);
  if (!page) {
    co_return page;
  }
  const Result<bool> is_unfinished = co_await is_document_unfinished(context, range.document_id);
  if (is_unfinished && *is_unfinished) {
    co_return make_error(
        ErrorCode::kConflict,
        "the document \"{}\" may be incomplete or a mixture of two versions, because its last "
        "write has failed: write or delete it again",
        range.document_id);
  }
  co_return is_unfinished.map([&](bool) { return std::move(*page); });
}

// Also fails with kConflict if a second selection differs. Versions never recur, so equal selections are the
// state at the time between them at which the document was finished.
Task<Result<PassagePage>> select_stable_passages(const GatewayContext& context, const DocumentRange& range,
                                                 const Filter& mandatory_filter) {
  Result<PassagePage> first = co_await select_finished_passages(context, range, mandatory_filter);
  if (!first) {
    co_return first;
  }
  Result<PassagePage> second = co_await select_passages(context, range, mandatory_filter);
  const auto is_same = [](const proto::StoredPassage& left, const proto::StoredPassage& right) {
    return left.id() == right.id() && left.version() == right.version();
  };
  if (second && (first->is_last != second->is_last ||
                 !std::ranges::equal(first->passages, second->passages, is_same))) {
    co_return make_error(ErrorCode::kConflict, "the document \"{}\" changed during the read",
                         range.document_id);
  }
  co_return second;
}

}  // namespace

Task<Result<PassagePage>> read_document(const GatewayContext& context, const ApiRequest& request,
                                        const DocumentRange& range, const Filter& mandatory_filter,
                                        MemoryReservation& memory) {
  Result<PassagePage> page = co_await select_stable_passages(context, range, mandatory_filter);
  // Only under the lock is it certain that the write is not still running.
  if (!page && page.error().code == ErrorCode::kConflict) {
    DocumentLock lock(context, std::span(&range.document_id, 1));
    const std::function<Task<Status>()> select_again = [&]() -> Task<Status> {
      page = co_await select_finished_passages(context, range, mandatory_filter);
      co_return Status();
    };
    if (const Status status = co_await lock.run_locked(request, select_again); !status) {
      co_return make_error(ErrorCode::kUnavailable, "a write of the document has not finished: {}",
                           status.error().message);
    }
  }
  // A client that repeats the read gets the document once the writer has repeated the write.
  if (!page && page.error().code == ErrorCode::kConflict) {
    page.error().code = ErrorCode::kUnavailable;
  }
  if (!page) {
    co_return page;
  }
  const Status status = co_await fetch_page_texts(context, *page, memory);
  co_return status.map([&] { return std::move(*page); });
}

}  // namespace driftless
