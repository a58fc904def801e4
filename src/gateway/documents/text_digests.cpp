#include "gateway/documents/text_digests.h"

#include "common/hash.h"
#include "common/passages/document_id.h"
#include "common/passages/stored_text.h"
#include "gateway/documents/file_identity.h"
#include "gateway/selection/document_selection.h"
#include "gateway/selection/passage_fetch.h"
#include "gateway/selection/shard_selection.h"

namespace driftless {
namespace {

// Returns the texts in their order, or none if they exceed max_bytes.
Task<Result<std::vector<std::string>>> fetch_texts(const GatewayContext& context, const std::string& id,
                                                   const DocumentChange& document, size_t max_bytes) {
  const uint32_t shard_count = context.topology_source.get_shard_count();
  std::vector<std::vector<Version>> versions_by_shard(shard_count);
  for (const auto& [index, version] : document.stored_versions) {
    versions_by_shard[to_underlying(compute_shard(format_passage_id({id, index}), shard_count))].push_back(
        version);
  }
  std::map<uint64_t, std::string> texts_by_index;
  size_t size_bytes = 0;
  const ShardVisitor fetch_shard = [&](ShardId shard) -> Task<Status> {
    std::span<const Version> versions = versions_by_shard[to_underlying(shard)];
    while (!versions.empty() && size_bytes <= max_bytes) {
      auto passages = co_await fetch_leading_passages(context, shard, versions);
      if (!passages) {
        co_return tl::unexpected(passages.error());
      }
      for (const proto::StoredPassage& passage : *passages) {
        const std::optional<PassageLocation> location = parse_passage_id(passage.id());
        if (!location || location->document_id != id) {
          co_return make_error(ErrorCode::kUnavailable, "shard {} has another passage under a listed version",
                               to_underlying(shard));
        }
        size_bytes += passage.text().size();
        texts_by_index.emplace(location->index, passage.text());
      }
      versions = versions.subspan(passages->size());
    }
    co_return Status();
  };
  const Status status = co_await visit_shards(context, kMaxConcurrentReadCount, fetch_shard);
  co_return status.map([&] {
    std::vector<std::string> texts;
    if (size_bytes <= max_bytes) {
      for (auto& [index, text] : texts_by_index) {
        texts.push_back(std::move(text));
      }
    }
    return texts;
  });
}

Task<Status> read_passage_digests(const GatewayContext& context, std::span<const DocumentLine> lines,
                                  std::span<const std::string> ids, std::span<DocumentChange> changes) {
  std::vector<size_t> indexes;
  for (const DocumentLine& line : lines) {
    if (const size_t index = find_target_index(line, ids, changes);
        !changes[index].metadata.empty() && !get_line_source(line).empty()) {
      indexes.push_back(index);
    }
  }
  if (indexes.empty()) {
    co_return Status();
  }
  std::ranges::sort(indexes);
  indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
  std::vector<std::string> amended_ids(indexes.size());
  std::ranges::transform(indexes, amended_ids.begin(), [&](size_t index) { return ids[index]; });
  const DocumentPageVisitor add_page = [&](const proto::DocumentResponse& page) {
    for (const proto::DocumentPassage& passage : page.passages()) {
      changes[indexes[passage.document_index()]].passage_digests.insert(
          decode_value_digest(passage.text_digest()));
    }
    return make_ready_task(Status());
  };
  const ShardVisitor read_shard = [&](ShardId shard) {
    return visit_document_passages(context, shard, amended_ids, add_page);
  };
  co_return co_await visit_shards(context, kMaxConcurrentReadCount, read_shard);
}

}  // namespace

std::string compute_text_digest(std::span<const std::string> texts) {
  // Releases cut a text at different positions, also where it has no white space.
  std::string characters;
  for (const std::string& text : texts) {
    for (std::string_view rest = remove_margins(text); !rest.empty();) {
      const char* begin = rest.data();
      consume_code_point(rest);
      if (const std::string_view character(begin, rest.data()); !is_blank(character)) {
        characters += character;
      }
    }
  }
  return compute_sha256(characters);
}

Task<Status> read_text_digests(const GatewayContext& context, std::span<const DocumentLine> lines,
                               std::span<const std::string> ids, std::span<DocumentChange> changes,
                               const DocumentRules& rules) {
  for (const DocumentLine& line : lines) {
    const size_t index = find_target_index(line, ids, changes);
    if (!needs_text_digest(line, ids[index], changes[index], rules)) {
      continue;
    }
    size_t line_bytes = 0;
    for (const std::string& text : line.texts) {
      line_bytes += text.size();
    }
    // Another split keeps other white space.
    const auto texts = co_await fetch_texts(context, ids[index], changes[index], 2 * line_bytes);
    if (!texts) {
      co_return tl::unexpected(texts.error());
    }
    if (!texts->empty()) {
      changes[index].text_digest =
          co_await run_work(&context.workers, [&] { return compute_text_digest(*texts); });
    }
  }
  co_return co_await read_passage_digests(context, lines, ids, changes);
}

}  // namespace driftless
