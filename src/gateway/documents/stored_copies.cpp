#include "gateway/documents/stored_copies.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_set.h>

#include "common/passages/stored_text.h"
#include "common/value_digest.h"
#include "gateway/documents/file_identity.h"
#include "gateway/selection/shard_selection.h"

namespace driftless {
namespace {

// A text that this many documents have is a standard clause, and only this many of them are listed.
constexpr size_t kStandardTextDocumentCount = 16;
// Bounds the documents that are read for one line.
constexpr size_t kMaxCopyCount = 8;

absl::flat_hash_set<ValueDigest> hash_texts(std::span<const std::string> texts) {
  absl::flat_hash_set<ValueDigest> text_digests;
  for (const std::string& text : texts) {
    text_digests.insert(compute_value_digest(remove_margins(text)));
  }
  return text_digests;
}

proto::SelectRequest build_request(std::span<const DocumentLine> lines, const std::string& mandatory_filter) {
  proto::SelectRequest request;
  request.set_filter(mandatory_filter);
  for (const DocumentLine& line : lines) {
    if (std::string source = get_line_source(line); !source.empty()) {
      proto::CopySearch& search = *request.mutable_copy_search();
      search.set_max_document_count(kStandardTextDocumentCount);
      search.add_sources(std::move(source));
      absl::flat_hash_set<ValueDigest> text_digests = hash_texts(line.texts);
      for (const std::vector<std::string>& texts : line.released_texts) {
        text_digests.merge(hash_texts(texts));
      }
      for (const ValueDigest text_digest : text_digests) {
        search.add_text_digests(encode_value_digest(text_digest));
      }
    }
  }
  return request;
}

// The candidates of all shards.
class CandidateTable {
 public:
  void add_candidates(const proto::SelectResponse& response) {
    for (const proto::CopyCandidate& candidate : response.copy_candidates()) {
      for (const std::string& text_digest : candidate.text_digests()) {
        add_id(ids_by_text_digest_[decode_value_digest(text_digest)], candidate.document_id());
      }
      if (!candidate.source().empty()) {
        add_id(ids_by_source_[candidate.source()], candidate.document_id());
      }
    }
  }

  // Makes a candidate of the document that line is likely to write, which is decided only under its lock.
  void add_line(const DocumentLine& line, const std::string& source) {
    const IdList& same_source_ids = ids_by_source_[source];
    const auto found = std::ranges::find_first_of(
        line.ids, same_source_ids, {}, {}, [](const std::string* id) -> const std::string& { return *id; });
    const std::string& id = found == line.ids.end() ? line.ids.back() : *found;
    for (const ValueDigest text_digest : hash_texts(line.texts)) {
      add_id(ids_by_text_digest_[text_digest], id);
    }
  }

  std::vector<StoredCopy> list_copies(const DocumentLine& line, const std::string& source) {
    std::vector<StoredCopy> copies = match_texts(line.texts, source);
    for (const std::vector<std::string>& texts : line.released_texts) {
      for (StoredCopy& copy : match_texts(texts, source)) {
        // Identical documents must rank alike, whichever release has split them. Rounding up keeps it above
        // 0.
        const size_t released_count = texts.size();
        copy.rare_text_count =
            (copy.rare_text_count * line.texts.size() + released_count - 1) / released_count;
        copies.push_back(std::move(copy));
      }
    }
    // Keeps the better match of each document.
    std::ranges::sort(copies, std::greater(), [](const StoredCopy& copy) {
      return std::tie(copy.id, copy.is_whole, copy.rare_text_count);
    });
    copies.erase(std::ranges::unique(copies, {}, &StoredCopy::id).begin(), copies.end());
    std::ranges::sort(copies, std::greater(), [](const StoredCopy& copy) {
      return std::tie(copy.is_whole, copy.rare_text_count, copy.id);
    });
    copies.resize(std::min(copies.size(), kMaxCopyCount));
    return copies;
  }

 private:
  using IdList = std::vector<const std::string*>;  // Distinct elements of ids_.

  std::vector<StoredCopy> match_texts(std::span<const std::string> texts, const std::string& source) {
    if (texts.empty()) {
      return {};
    }
    absl::flat_hash_map<const std::string*, size_t> rare_text_counts;
    const absl::flat_hash_set<ValueDigest> text_digests = hash_texts(texts);
    size_t standard_text_count = 0;
    for (const ValueDigest text_digest : text_digests) {
      const IdList& ids = ids_by_text_digest_[text_digest];
      const bool is_standard = ids.size() == kStandardTextDocumentCount;
      standard_text_count += is_standard ? 1 : 0;
      for (const std::string* id : ids) {
        rare_text_counts[id] += is_standard ? 0 : 1;
      }
    }
    const IdList& same_source_ids = ids_by_source_[source];
    for (const std::string* id : same_source_ids) {
      rare_text_counts.emplace(id, 0);
    }
    std::vector<StoredCopy> copies;
    for (const auto& [id, rare_text_count] : rare_text_counts) {
      // The lists of the standard texts are incomplete, so each candidate is assumed to have those.
      const size_t shared_count = rare_text_count + standard_text_count;
      const bool is_whole =
          shared_count == text_digests.size() || std::ranges::count(same_source_ids, id) != 0;
      if (is_whole || 2 * shared_count >= text_digests.size()) {
        copies.push_back({*id, is_whole, rare_text_count});
      }
    }
    return copies;
  }

  void add_id(IdList& list, const std::string& id) {
    if (list.size() < kStandardTextDocumentCount) {
      if (const std::string* element = &*ids_.insert(id).first; std::ranges::count(list, element) == 0) {
        list.push_back(element);
      }
    }
  }

  absl::node_hash_set<std::string> ids_;
  absl::flat_hash_map<ValueDigest, IdList> ids_by_text_digest_;
  absl::flat_hash_map<std::string, IdList> ids_by_source_;
};

}  // namespace

Task<Status> find_stored_copies(const GatewayContext& context, std::span<DocumentLine> lines,
                                const std::string& mandatory_filter) {
  const proto::SelectRequest request =
      co_await run_work(&context.workers, [&] { return build_request(lines, mandatory_filter); });
  if (!request.has_copy_search()) {
    co_return Status();
  }
  // A line that will be refused must neither displace a stored document nor make one of its texts standard.
  CandidateTable stored_candidates;
  CandidateTable all_candidates;
  const ShardVisitor search_shard = [&](ShardId shard) -> Task<Status> {
    const Result<std::string> reply = co_await send_selection(context, shard, request);
    co_return reply.and_then(parse_message<proto::SelectResponse>)
        .map([&](const proto::SelectResponse& response) {
          stored_candidates.add_candidates(response);
          all_candidates.add_candidates(response);
        });
  };
  if (const Status status = co_await visit_shards(context, kMaxConcurrentReadCount, search_shard); !status) {
    co_return status;
  }
  co_return co_await run_work(&context.workers, [&] {
    for (DocumentLine& line : lines) {
      const std::string source = get_line_source(line);
      if (!source.empty()) {
        line.stored_copies = stored_candidates.list_copies(line, source);
        std::ranges::move(all_candidates.list_copies(line, source), std::back_inserter(line.stored_copies));
      }
      all_candidates.add_line(line, source);
      line.released_texts.clear();
    }
    return Status();
  });
}

}  // namespace driftless
