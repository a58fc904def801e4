#include "gateway/documents/copy_table.h"

namespace driftless {
namespace {

// Bounds the documents that are read for one line.
constexpr size_t kMaxCopyCount = 8;

template <typename Map>
std::span<const size_t> find_id_list(const Map& lists, const typename Map::key_type& key) {
  const auto found = lists.find(key);
  return found == lists.end() ? std::span<const size_t>() : found->second;
}

}  // namespace

Status CopyTable::check_no_later_restore(ShardId shard, const proto::ChangeState& state) const {
  const auto found = restore_ids_.find(shard);
  return found == restore_ids_.end() || found->second == state.restore_id()
             ? Status()
             : make_error(ErrorCode::kUnavailable, "shard {} was restored after the search for copies",
                          to_underlying(shard));
}

void CopyTable::add_candidates(ShardId shard, const proto::SelectResponse& response) {
  restore_ids_[shard] = response.restore_id();
  for (const proto::CopyCandidate& candidate : response.copy_candidates()) {
    for (const std::string& text_digest : candidate.text_digests()) {
      add_id(ids_by_text_digest_[decode_value_digest(text_digest)], candidate.document_id());
    }
    if (!candidate.source().empty()) {
      add_id(ids_by_source_[candidate.source()], candidate.document_id());
    }
  }
}

void CopyTable::add_line(const DocumentLine& line, const std::string& document_id) {
  if (line.splits.empty()) {
    return;
  }
  for (const ValueDigest text_digest : line.splits.front().digests) {
    add_id(ids_by_text_digest_[text_digest], document_id);
  }
}

std::vector<StoredCopy> CopyTable::list_copies(
    const DocumentLine& line, const std::string& source,
    absl::FunctionRef<bool(const std::string& id)> is_candidate) const {
  std::vector<StoredCopy> copies;
  if (source.empty()) {
    return copies;
  }
  for (const SplitDigests& split : line.splits) {
    for (StoredCopy& copy : match_texts(split, source)) {
      // Identical documents must rank alike, whichever release has split them. Rounding up keeps it above 0.
      copy.rare_text_count =
          (copy.rare_text_count * line.texts.size() + split.text_count - 1) / split.text_count;
      if (is_candidate(copy.id)) {
        copies.push_back(std::move(copy));
      }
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
  const auto is_unlisted = [&](const StoredCopy& copy) {
    return std::ranges::count(line.copy_ids, copy.id) == 0;
  };
  const auto best_end = copies.begin() + static_cast<ptrdiff_t>(std::min(copies.size(), kMaxCopyCount));
  copies.erase(std::remove_if(best_end, copies.end(), is_unlisted), copies.end());
  return copies;
}

bool CopyTable::has_all_rare_texts(const DocumentLine& line, const std::string& document_id) const {
  const auto is_stored_or_standard = [&](ValueDigest text_digest) {
    const std::span<const size_t> indexes = find_id_list(ids_by_text_digest_, text_digest);
    return indexes.size() == kStandardTextDocumentCount || contains_id(indexes, document_id);
  };
  return std::ranges::any_of(line.splits, [&](const SplitDigests& split) {
    return !split.digests.empty() && std::ranges::all_of(split.digests, is_stored_or_standard);
  });
}

bool CopyTable::has_distinguishing_text(const DocumentLine& line, const std::string& document_id,
                                        const std::string& other_id) const {
  const auto is_distinguishing = [&](ValueDigest text_digest) {
    const std::span<const size_t> indexes = find_id_list(ids_by_text_digest_, text_digest);
    return indexes.size() < kStandardTextDocumentCount && contains_id(indexes, document_id) &&
           !contains_id(indexes, other_id);
  };
  return std::ranges::any_of(line.splits, [&](const SplitDigests& split) {
    return std::ranges::any_of(split.digests, is_distinguishing);
  });
}

std::vector<StoredCopy> CopyTable::match_texts(const SplitDigests& split, const std::string& source) const {
  if (split.digests.empty()) {
    return {};
  }
  absl::flat_hash_map<size_t, size_t> rare_text_counts;  // By index in ids_.
  size_t standard_text_count = 0;
  for (const ValueDigest text_digest : split.digests) {
    const std::span<const size_t> indexes = find_id_list(ids_by_text_digest_, text_digest);
    const bool is_standard = indexes.size() == kStandardTextDocumentCount;
    standard_text_count += is_standard ? 1 : 0;
    for (const size_t index : indexes) {
      rare_text_counts[index] += is_standard ? 0 : 1;
    }
  }
  const std::span<const size_t> same_source_indexes = find_id_list(ids_by_source_, source);
  for (const size_t index : same_source_indexes) {
    rare_text_counts.emplace(index, 0);
  }
  std::vector<StoredCopy> copies;
  for (const auto& [index, rare_text_count] : rare_text_counts) {
    // The lists of the standard texts are incomplete, so each candidate is assumed to have those.
    const size_t shared_count = rare_text_count + standard_text_count;
    const bool is_whole =
        shared_count == split.digests.size() || std::ranges::count(same_source_indexes, index) != 0;
    if (is_whole || 2 * shared_count >= split.digests.size()) {
      copies.push_back({ids_[index], is_whole, rare_text_count});
    }
  }
  return copies;
}

bool CopyTable::contains_id(std::span<const size_t> indexes, const std::string& id) const {
  return std::ranges::any_of(indexes, [&](size_t index) { return ids_[index] == id; });
}

void CopyTable::add_id(IdList& list, const std::string& id) {
  if (list.size() == kStandardTextDocumentCount) {
    return;
  }
  const auto [entry, is_new] = indexes_by_id_.emplace(id, ids_.size());
  if (is_new) {
    ids_.push_back(id);
  }
  if (std::ranges::count(list, entry->second) == 0) {
    list.push_back(entry->second);
  }
}

}  // namespace driftless
