#include "gateway/documents/document_read.h"

#include <map>

#include "common/hash.h"
#include "common/passages/document_id.h"
#include "common/value_digest.h"
#include "gateway/documents/document_lock.h"
#include "gateway/documents/incomplete_documents.h"
#include "gateway/selection/document_selection.h"
#include "gateway/selection/shard_selection.h"
#include "gateway/write/write_batch.h"

namespace driftless {
namespace {

// A hash chain for each shard, because the shards' pages arrive in any order.
class ShardedDigest {
 public:
  void add_bytes(ShardId shard, std::string_view bytes) {
    std::string& chain = chains_[shard];
    chain = compute_sha256(chain.append(bytes));
  }

  std::string compute_digest() const {
    std::string bytes;
    for (const auto& [shard, chain] : chains_) {
      bytes += chain;
    }
    return encode_hex(encode_value_digest(compute_value_digest(bytes)));
  }

 private:
  std::map<ShardId, std::string> chains_;
};

struct DocumentSelection {
  DocumentPage page;
  // Of all visible passages. It stays in the gateway, because versions reveal the writes of hidden passages.
  std::string version_digest;
};

Task<Result<DocumentSelection>> select_passages(const GatewayContext& context, const DocumentRange& range,
                                                const Filter& mandatory_filter) {
  std::map<uint64_t, Version> versions;  // By passage index. One more than the limit shows that more follow.
  bool has_passage = false;
  ShardedDigest content_digest;
  ShardedDigest version_digest;
  const auto add_page = [&](ShardId shard, const proto::DocumentResponse& page) {
    std::vector<std::optional<std::string>> metadata_digests;  // Empty for hidden metadata.
    for (const std::string& metadata : page.metadata()) {
      metadata_digests.push_back(check_metadata_visible(metadata, mandatory_filter)
                                     ? std::optional(compute_sha256(metadata))
                                     : std::nullopt);
    }
    for (const proto::DocumentPassage& passage : page.passages()) {
      const std::optional<std::string>& metadata_digest = metadata_digests[passage.metadata_index()];
      if (!metadata_digest) {
        continue;
      }
      has_passage = true;
      content_digest.add_bytes(
          shard, fmt::format("{:020}{}{}", passage.passage_index(), *metadata_digest, passage.text_digest()));
      version_digest.add_bytes(shard, fmt::format("{:020}{}", passage.passage_index(), passage.version()));
      if (passage.passage_index() >= range.start_index) {
        versions.emplace(passage.passage_index(), passage.version());
      }
      if (versions.size() > range.limit + 1) {
        versions.erase(std::prev(versions.end()));
      }
    }
    return make_ready_task(Status());
  };
  const ShardVisitor read_shard = [&](ShardId shard) -> Task<Status> {
    const DocumentPageVisitor visit_page = std::bind_front(add_page, shard);
    co_return co_await visit_document_passages(context, shard, std::span(&range.document_id, 1), visit_page);
  };
  if (const Status status = co_await visit_shards(context, kMaxConcurrentReadCount, read_shard); !status) {
    co_return tl::unexpected(status.error());
  }
  if (!has_passage) {
    co_return make_error(ErrorCode::kNotFound, "no document has the id \"{}\"", range.document_id);
  }
  DocumentPage page{{.is_last = versions.size() <= range.limit}, content_digest.compute_digest()};
  for (const auto& [index, version] : versions) {
    if (page.passages.size() < range.limit) {
      page.passages.emplace_back().set_id(format_passage_id({range.document_id, index}));
      page.passages.back().set_version(version);
    }
  }
  co_return DocumentSelection{std::move(page), version_digest.compute_digest()};
}

Task<Result<bool>> is_document_unfinished(const GatewayContext& context, const std::string& id) {
  const auto documents = co_await read_incomplete_documents(context, std::span(&id, 1));
  co_return documents.map([](const UnfinishedDocuments& found) { return !found.empty(); });
}

// Fails with kConflict if the document is unfinished after the selection. A hidden document is not found,
// whatever its state.
Task<Result<DocumentSelection>> select_finished_passages(const GatewayContext& context,
                                                         const DocumentRange& range,
                                                         const Filter& mandatory_filter) {
  Result<DocumentSelection> selection = co_await select_passages(context, range, mandatory_filter);
  if (!selection) {
    co_return selection;
  }
  const Result<bool> is_unfinished = co_await is_document_unfinished(context, range.document_id);
  if (is_unfinished && *is_unfinished) {
    co_return make_error(
        ErrorCode::kConflict,
        "the document \"{}\" may be incomplete or a mixture of two versions, because its last "
        "change has failed: repeat that request, or write or delete it again",
        range.document_id);
  }
  co_return is_unfinished.map([&](bool) { return std::move(*selection); });
}

// Empty for a document that is not found, and unset after any other error. The shards are read at different
// times, so one selection can miss both the old and the new passages of an amendment.
std::optional<std::string> get_version_digest(const Result<DocumentSelection>& selection) {
  if (selection) {
    return selection->version_digest;
  }
  return selection.error().code == ErrorCode::kNotFound ? std::optional<std::string>("") : std::nullopt;
}

// Also fails with kConflict if a second selection differs. Versions never recur, so equal selections are the
// state at the time between them at which the document was finished.
Task<Result<DocumentSelection>> select_stable_passages(const GatewayContext& context,
                                                       const DocumentRange& range,
                                                       const Filter& mandatory_filter) {
  Result<DocumentSelection> first = co_await select_finished_passages(context, range, mandatory_filter);
  if (!get_version_digest(first)) {
    co_return first;
  }
  Result<DocumentSelection> second = co_await select_passages(context, range, mandatory_filter);
  if (const auto digest = get_version_digest(second); digest && digest != get_version_digest(first)) {
    co_return make_error(ErrorCode::kConflict, "the document \"{}\" changed during the read",
                         range.document_id);
  }
  co_return second;
}

}  // namespace

Task<Result<DocumentPage>> read_document(const GatewayContext& context, const ApiRequest& request,
                                         const DocumentRange& range, const Filter& mandatory_filter,
                                         MemoryReservation& memory) {
  Result<DocumentSelection> selection = co_await select_stable_passages(context, range, mandatory_filter);
  // Only under the lock is it certain that the write is not still running.
  if (!selection && selection.error().code == ErrorCode::kConflict) {
    DocumentLock lock(context, std::span(&range.document_id, 1));
    const std::function<Task<Status>()> select_again = [&]() -> Task<Status> {
      selection = co_await select_finished_passages(context, range, mandatory_filter);
      co_return Status();
    };
    if (const Status status = co_await lock.run_locked(request, select_again); !status) {
      co_return make_error(ErrorCode::kUnavailable, "a write of the document has not finished: {}",
                           status.error().message);
    }
  }
  // A client that repeats the read gets the document once the writer has repeated the write.
  if (!selection && selection.error().code == ErrorCode::kConflict) {
    selection.error().code = ErrorCode::kUnavailable;
  }
  if (!selection) {
    co_return tl::unexpected(selection.error());
  }
  const Status status = co_await fetch_page_texts(context, selection->page, memory);
  co_return status.map([&] { return std::move(selection->page); });
}

}  // namespace driftless
