#include "gateway/documents/hidden_documents.h"

#include <absl/container/flat_hash_set.h>

#include "common/hash.h"
#include "common/json.h"
#include "gateway/selection/shard_selection.h"

namespace driftless {
namespace {

// passage_hash covers the ID and the version.
using MatchVisitor = std::function<void(std::string_view id, uint64_t passage_hash)>;

Task<Status> visit_matches(const GatewayContext& context, const std::string& filter,
                           const MatchVisitor& visit_match) {
  const PageVisitor visit_page = [&](ShardId, const proto::SelectResponse& page) -> Task<Status> {
    for (const proto::SelectedPassage& match : page.passages()) {
      visit_match(match.id(), hash_bytes(match.id(), match.version()));
    }
    co_return Status();
  };
  const ShardVisitor visit_shard = [&](ShardId shard) {
    return visit_shard_matches(context, shard, filter, kMaxResultCount, visit_page);
  };
  co_return co_await visit_shards(context, kMaxConcurrentReadCount, visit_shard);
}

}  // namespace

Task<Result<std::set<std::string>>> find_hidden_documents(const GatewayContext& context,
                                                          std::span<const SplitDocument> documents,
                                                          const std::string& mandatory_filter) {
  std::set<std::string> hidden_ids;
  absl::flat_hash_set<uint64_t> candidates;
  const MatchVisitor add_candidate = [&](std::string_view, uint64_t hash) { candidates.insert(hash); };
  const MatchVisitor remove_candidate = [&](std::string_view, uint64_t hash) { candidates.erase(hash); };
  // A version that still exists was not missed because of a concurrent write.
  const MatchVisitor confirm_candidate = [&](std::string_view id, uint64_t hash) {
    if (candidates.contains(hash)) {
      hidden_ids.emplace(parse_passage_id(id).document_id);
    }
  };
  Status status;
  while (status && !mandatory_filter.empty() && !documents.empty()) {
    boost::json::array ids;
    for (; !documents.empty() && ids.size() < kMaxDocumentsPerFilter; documents = documents.subspan(1)) {
      ids.emplace_back(documents.front().id);
    }
    const std::string filter = make_document_filter(ids);
    const std::string visible_filter = combine_filters(filter, mandatory_filter);
    candidates.clear();
    status = co_await visit_matches(context, filter, add_candidate);
    if (status && !candidates.empty()) {
      status = co_await visit_matches(context, visible_filter, remove_candidate);
    }
    if (status && !candidates.empty()) {
      status = co_await visit_matches(context, filter, confirm_candidate);
    }
  }
  co_return status.map([&] { return std::move(hidden_ids); });
}

}  // namespace driftless
