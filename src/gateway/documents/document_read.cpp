#include "gateway/documents/document_read.h"

#include <map>

#include "common/passages/document_id.h"
#include "gateway/selection/document_selection.h"
#include "gateway/selection/shard_selection.h"
#include "gateway/write/write_batch.h"

namespace driftless {

Task<Result<PassagePage>> read_document(const GatewayContext& context, const DocumentRange& range,
                                        const Filter& mandatory_filter, MemoryReservation& memory) {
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
  const Status status = co_await fetch_page_texts(context, page, memory);
  co_return status.map([&] { return std::move(page); });
}

}  // namespace driftless
