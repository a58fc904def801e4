#include "gateway/documents/stored_copies.h"

#include <absl/container/flat_hash_set.h>

#include "common/passages/stored_text.h"
#include "gateway/documents/file_identity.h"
#include "gateway/selection/shard_selection.h"

namespace driftless {
namespace {

SplitDigests hash_texts(std::span<const std::string> texts) {
  absl::flat_hash_set<ValueDigest> text_digests;
  for (const std::string& text : texts) {
    text_digests.insert(compute_value_digest(remove_margins(text)));
  }
  return {{text_digests.begin(), text_digests.end()}, texts.size()};
}

void hash_lines(std::span<DocumentLine> lines) {
  if (std::ranges::all_of(lines, &std::string::empty, get_line_source)) {
    return;
  }
  for (DocumentLine& line : lines) {
    line.splits = {hash_texts(line.texts)};
    std::ranges::transform(std::exchange(line.released_texts, {}), std::back_inserter(line.splits),
                           hash_texts);
  }
}

proto::SelectRequest build_request(std::span<const DocumentLine> lines, const std::string& mandatory_filter) {
  proto::SelectRequest request;
  request.set_filter(mandatory_filter);
  for (const DocumentLine& line : lines) {
    if (std::string source = get_line_source(line); !source.empty()) {
      proto::CopySearch& search = *request.mutable_copy_search();
      search.set_max_document_count(kStandardTextDocumentCount);
      search.add_sources(std::move(source));
      absl::flat_hash_set<ValueDigest> text_digests;
      for (const SplitDigests& split : line.splits) {
        text_digests.insert(split.digests.begin(), split.digests.end());
      }
      for (const ValueDigest text_digest : text_digests) {
        search.add_text_digests(encode_value_digest(text_digest));
      }
    }
  }
  return request;
}

}  // namespace

Task<Result<CopyTable>> find_stored_copies(const GatewayContext& context, std::span<DocumentLine> lines,
                                           const std::string& mandatory_filter) {
  const proto::SelectRequest request = co_await run_work(&context.workers, [&] {
    hash_lines(lines);
    return build_request(lines, mandatory_filter);
  });
  CopyTable table;
  if (!request.has_copy_search()) {
    co_return table;
  }
  const ShardVisitor search_shard = [&](ShardId shard) -> Task<Status> {
    const Result<std::string> reply = co_await send_selection(context, shard, request);
    co_return reply.and_then(parse_message<proto::SelectResponse>)
        .map([&](const proto::SelectResponse& response) { table.add_candidates(shard, response); });
  };
  if (const Status status = co_await visit_shards(context, kMaxConcurrentReadCount, search_shard); !status) {
    co_return tl::unexpected(status.error());
  }
  co_return co_await run_work(&context.workers, [&] {
    for (DocumentLine& line : lines) {
      const auto copies =
          table.list_copies(line, get_line_source(line), [](const std::string&) { return true; });
      std::ranges::transform(copies, std::back_inserter(line.copy_ids), &StoredCopy::id);
    }
    return std::move(table);
  });
}

}  // namespace driftless
