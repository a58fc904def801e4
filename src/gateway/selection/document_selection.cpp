#include "gateway/selection/document_selection.h"

#include <absl/container/flat_hash_map.h>

#include "common/passages/document_attributes.h"
#include "common/passages/document_id.h"
#include "gateway/routing/replica_call.h"
#include "gateway/selection/shard_selection.h"

namespace driftless {
namespace {

// Each ID costs a node one seek.
constexpr size_t kMaxIdsPerRequest = 2000;

}  // namespace

Task<Status> visit_document_passages(const GatewayContext& context, ShardId shard,
                                     std::span<const std::string> document_ids,
                                     const DocumentPageVisitor& visit_page,
                                     const std::vector<bool>* needs_all_pages) {
  std::string after_id;
  for (size_t first_index = 0; first_index < document_ids.size();) {
    const size_t end_index = std::min(document_ids.size(), first_index + kMaxIdsPerRequest);
    proto::DocumentRequest request;
    request.set_shard(to_underlying(shard));
    request.mutable_document_ids()->Add(document_ids.begin() + first_index, document_ids.begin() + end_index);
    request.set_after_id(std::exchange(after_id, {}));
    auto page = co_await call_any_replica<proto::DocumentResponse>(
        context, shard, request, Clock::now() + kShardReadTimeout, kShardReadHedgeDelay);
    if (!page) {
      co_return tl::unexpected(page.error());
    }
    for (proto::DocumentPassage& passage : *page->mutable_passages()) {
      passage.set_document_index(first_index + passage.document_index());
    }
    if (const Status status = co_await visit_page(*page); !status) {
      co_return status;
    }
    first_index = end_index;
    if (page->is_truncated()) {
      const proto::DocumentPassage& last = *page->passages().rbegin();
      first_index = last.document_index();
      if (needs_all_pages != nullptr && !(*needs_all_pages)[first_index] &&
          page->passages(0).document_index() == first_index) {
        ++first_index;
      } else {
        after_id = format_passage_id({document_ids[first_index], last.passage_index()});
      }
    }
  }
  co_return Status();
}

std::vector<proto::SelectedPassage> select_matches(const proto::DocumentResponse& page,
                                                   std::span<const std::string> document_ids,
                                                   const Filter& filter) {
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, bool> is_match;  // By document and metadata index.
  std::vector<proto::SelectedPassage> matches;
  for (const proto::DocumentPassage& passage : page.passages()) {
    std::string id = format_passage_id({document_ids[passage.document_index()], passage.passage_index()});
    const auto [entry, is_new] = is_match.try_emplace({passage.document_index(), passage.metadata_index()});
    if (is_new) {
      entry->second = filter.matches(
          extract_passage_attributes(id, page.metadata(static_cast<int>(passage.metadata_index()))));
    }
    if (entry->second) {
      matches.emplace_back().set_id(std::move(id));
      matches.back().set_version(passage.version());
    }
  }
  return matches;
}

}  // namespace driftless
