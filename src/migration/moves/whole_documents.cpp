#include "migration/moves/whole_documents.h"

#include <absl/container/flat_hash_map.h>

#include <array>

#include "common/hash.h"
#include "common/passages/document_id.h"
#include "migration/moves/protocol.h"
#include "migration/moves/stored_state.h"
#include "proto/legacy_write.pb.h"

namespace driftless {
namespace {

// The index_sum of a document that no delete has marked.
constexpr uint64_t kAnyIndexSum = 0;

uint64_t hash_numbers(std::array<uint64_t, 2> numbers) {
  return hash_bytes({reinterpret_cast<const char*>(numbers.data()), sizeof(numbers)});
}

// Stands for a document whose passages have equal metadata, and whose hash_index() add up to index_sum. No
// update has changed a part of it then, and no delete has removed one.
uint64_t hash_whole_document(uint64_t document_hash, uint64_t index_sum) {
  return hash_numbers({document_hash, index_sum});
}

uint64_t hash_index(uint64_t index) {
  return hash_numbers({index, 0});
}

struct DocumentSummary {
  uint64_t metadata_hash = 0;
  bool has_equal_metadata = true;
  uint64_t index_sum = 0;
};

}  // namespace

Result<std::vector<uint64_t>> list_whole_document_hashes(const ShardView& view) {
  const Result<std::vector<std::string>> rows = view.read_unfinished_documents();
  DRIFTLESS_RETURN_IF_ERROR(rows);
  std::vector<uint64_t> hashes;
  for (const std::string& row : *rows) {
    proto::legacy::UnfinishedDocumentMarks marks;
    if (!marks.ParseFromString(row) || !marks.change_id().empty() ||
        (!marks.has_delete_mark() && !marks.has_update_mark())) {
      continue;
    }
    uint64_t index_sum = kAnyIndexSum;
    for (const auto& range : marks.delete_mark().indexes()) {
      for (uint64_t index = range.first(); index <= range.last(); ++index) {
        index_sum += hash_index(index);
      }
    }
    hashes.push_back(hash_whole_document(hash_unfinished_document(marks.id_digest()), index_sum));
  }
  return hashes;
}

Result<absl::flat_hash_set<uint64_t>> find_incomplete_documents(
    ShardId shard, const ShardView& view, const absl::flat_hash_set<uint64_t>& reported_hashes,
    const std::atomic<bool>& is_cancelled) {
  absl::flat_hash_set<uint64_t> incomplete_hashes;
  if (reported_hashes.empty()) {
    return incomplete_hashes;
  }
  const MoveRules rules(shard, parse_migration_state(view.get_state()));
  absl::flat_hash_map<uint64_t, DocumentSummary> summaries;
  DRIFTLESS_RETURN_IF_ERROR(view.visit_records({}, [&](const PassageRecord& record) {
    const std::optional<PassageLocation> location = parse_passage_id(record.id);
    if (location && !rules.find_destination(record.id, record.version)) {
      if (const uint64_t document_hash = hash_unfinished_document(compute_sha256(location->document_id));
          reported_hashes.contains(document_hash)) {
        const uint64_t metadata_hash = hash_bytes(record.metadata);
        DocumentSummary& summary =
            summaries.try_emplace(document_hash, DocumentSummary{metadata_hash}).first->second;
        summary.has_equal_metadata &= summary.metadata_hash == metadata_hash;
        summary.index_sum += hash_index(location->index);
      }
    }
    return !is_cancelled;
  }));
  if (is_cancelled) {
    return make_error(ErrorCode::kUnavailable, "the node is stopping");
  }
  for (const auto& [document_hash, summary] : summaries) {
    if (!summary.has_equal_metadata ||
        (!reported_hashes.contains(hash_whole_document(document_hash, kAnyIndexSum)) &&
         !reported_hashes.contains(hash_whole_document(document_hash, summary.index_sum)))) {
      incomplete_hashes.insert(document_hash);
    }
  }
  return incomplete_hashes;
}

}  // namespace driftless
