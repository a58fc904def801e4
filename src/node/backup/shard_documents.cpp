#include "node/backup/shard_documents.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "common/passages/document_id.h"

namespace driftless {
namespace {

size_t count_row_passages(const proto::DocumentRow& row) {
  size_t passage_count = 0;
  for (int index = 0; index + 1 < row.index_bounds_size(); index += 2) {
    passage_count += row.index_bounds(index + 1) - row.index_bounds(index);
  }
  return passage_count;
}

}  // namespace

// The passages of a document usually have consecutive versions. Otherwise the later ones are looked up by ID.
Status visit_shard_documents(const ShardView& view, absl::FunctionRef<Status(BackupDocument)> visit) {
  BackupDocument document;
  std::string document_id;                        // Empty for a plain passage.
  absl::flat_hash_set<Version> visited_versions;  // Ahead of the scan.
  uint64_t passage_count = 0;
  const auto finish_document = [&]() -> Status {
    if (!document_id.empty()) {
      const Result<proto::DocumentRow> row = view.find_document_row(document_id);
      DRIFTLESS_RETURN_IF_ERROR(row);
      document.is_incomplete = row->is_incomplete();
      if (count_row_passages(*row) > document.records.size()) {
        Result<std::vector<PassageRecord>> records = view.read_document_records(document.records.front().id);
        DRIFTLESS_RETURN_IF_ERROR(records);
        std::ranges::sort(*records, {}, &PassageRecord::version);
        for (const PassageRecord& record : std::span(*records).subspan(document.records.size())) {
          visited_versions.insert(record.version);
        }
        document.records = std::move(*records);
      }
    }
    passage_count += document.records.size();
    return document.records.empty() ? Status() : visit(std::exchange(document, {}));
  };
  Status status;
  DRIFTLESS_RETURN_IF_ERROR(view.visit_records({}, [&](PassageRecord& record) {
    const std::string_view id = parse_passage_id(record.id).value_or(PassageLocation()).document_id;
    if (visited_versions.erase(record.version) != 0) {
      return true;
    }
    if (id.empty() || id != document_id) {
      status = finish_document();
      document_id = id;
    }
    document.records.push_back(std::move(record));
    return status.has_value();
  }));
  DRIFTLESS_RETURN_IF_ERROR(status.and_then(finish_document));
  if (passage_count != view.get_state().passage_count()) {
    return make_error(ErrorCode::kCorruption, "passage count mismatch: expected={}, actual={}",
                      view.get_state().passage_count(), passage_count);
  }
  return {};
}

}  // namespace driftless
