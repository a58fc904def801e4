#include "storage/shard/document_rows.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "common/passages/document_hash.h"
#include "common/passages/document_id.h"

namespace driftless {
namespace {

// Passages such as invoice#1 to invoice#99999 may all differ, and each put rewrites their row.
constexpr size_t kMaxGroupCount = 8;
// Bounds the memory of one lookup, since each record may have 16 KiB of metadata.
constexpr size_t kLookupRecordCount = 256;

Key make_document_key(ShardId shard, std::string_view document_id) {
  return std::move(
      Key(shard, StateRow::kDocument).append(encode_value_digest(compute_value_digest(document_id))));
}

struct IndexedRecord {
  uint32_t index = 0;
  const PassageRecord* record = nullptr;
};

// The net effect of one log entry on a document.
struct DocumentDelta {
  std::vector<IndexedRecord> removed;
  std::vector<IndexedRecord> added;
};

class RowEditor {
 public:
  RowEditor(std::string_view document_id, const proto::DocumentRow& row)
      : document_id_(document_id),
        indexes_(list_passage_indexes(row)),
        are_groups_listed_(indexes_.empty() || !row.groups().empty()) {
    for (const proto::DocumentRow::MetadataGroup& group : row.groups()) {
      group_sizes_[group.metadata()] = group.passage_count();
    }
    row_.set_named_passage_count(row.named_passage_count());
    row_.set_text_hash(row.text_hash());
    row_.set_metadata_hash(row.metadata_hash());
    row_.set_last_version(row.last_version());
  }

  void remove_passages(std::span<const IndexedRecord> passages) {
    absl::flat_hash_set<uint32_t> removed_indexes;
    for (const IndexedRecord& passage : passages) {
      // A shard that an earlier release has written has passages without a row.
      if (std::ranges::binary_search(indexes_, passage.index)) {
        count_passage(passage, -1);
        removed_indexes.insert(passage.index);
      }
    }
    std::erase_if(indexes_, [&](uint32_t index) { return removed_indexes.contains(index); });
    if (indexes_.empty()) {
      are_groups_listed_ = true;
      group_sizes_.clear();
    }
  }

  void add_passages(std::span<const IndexedRecord> passages) {
    const auto stored_count = std::ssize(indexes_);
    for (const IndexedRecord& passage : passages) {
      // The migration adds passages that may be listed already.
      if (!std::binary_search(indexes_.begin(), indexes_.begin() + stored_count, passage.index)) {
        count_passage(passage, 1);
        indexes_.push_back(passage.index);
        row_.set_last_version(std::max(row_.last_version(), passage.record->version));
      }
    }
    std::sort(indexes_.begin() + stored_count, indexes_.end());
    std::ranges::inplace_merge(indexes_, indexes_.begin() + stored_count);
  }

  proto::DocumentRow build_row() && {
    auto& bounds = *row_.mutable_index_bounds();
    for (const uint32_t index : indexes_) {
      if (bounds.empty() || bounds[bounds.size() - 1] != index) {
        bounds.Resize(bounds.size() + 2, index);
      }
      bounds[bounds.size() - 1] = index + 1;
    }
    std::erase_if(group_sizes_, [](const auto& group) { return group.second <= 0; });
    if (are_groups_listed_ && group_sizes_.size() <= kMaxGroupCount) {
      for (const auto& [metadata, passage_count] : group_sizes_) {
        proto::DocumentRow::MetadataGroup& group = *row_.add_groups();
        group.set_metadata(std::string(metadata));
        group.set_passage_count(passage_count);
      }
    }
    return std::move(row_);
  }

 private:
  // The passages of a document nearly always have the same metadata.
  struct InspectedMetadata {
    std::string_view metadata;
    ValueDigest digest = 0;
    bool names_document = false;
  };

  void count_passage(IndexedRecord passage, int sign) {
    const std::string& metadata = passage.record->metadata;
    if (!last_ || last_->metadata != metadata) {
      last_ = {metadata, compute_value_digest(metadata), has_document_field(document_id_, metadata)};
    }
    group_sizes_[metadata] += sign;
    row_.set_named_passage_count(row_.named_passage_count() + (last_->names_document ? sign : 0));
    row_.set_text_hash(row_.text_hash() +
                       sign * hash_passage_value(passage.index, passage.record->text_digest));
    row_.set_metadata_hash(row_.metadata_hash() + sign * hash_passage_value(passage.index, last_->digest));
  }

  const std::string_view document_id_;
  std::vector<uint32_t> indexes_;  // Ascending.
  bool are_groups_listed_;
  std::map<std::string_view, int64_t> group_sizes_;
  std::optional<InspectedMetadata> last_;
  proto::DocumentRow row_;
};

absl::flat_hash_map<std::string_view, DocumentDelta> list_deltas(std::span<const PassageChange> changes) {
  absl::flat_hash_map<std::string_view, DocumentDelta> deltas;
  for (const PassageChange& change : changes) {
    const auto location = parse_passage_id(change.current ? change.current->id : change.previous->id);
    if (!location) {
      continue;
    }
    DocumentDelta& delta = deltas[location->document_id];
    const auto index = static_cast<uint32_t>(location->index);
    if (change.previous) {
      delta.removed.push_back({index, &*change.previous});
    }
    if (change.current) {
      delta.added.push_back({index, &*change.current});
    }
  }
  // An entry may write one ID several times. Its versions are above all stored ones.
  for (auto& [document_id, delta] : deltas) {
    const Version first_new_version = delta.added.empty() ? UINT64_MAX : delta.added.front().record->version;
    absl::flat_hash_set<Version> transient_versions;
    std::erase_if(delta.removed, [&](IndexedRecord passage) {
      return passage.record->version >= first_new_version &&
             transient_versions.insert(passage.record->version).second;
    });
    std::erase_if(delta.added, [&](IndexedRecord passage) {
      return transient_versions.contains(passage.record->version);
    });
  }
  return deltas;
}

}  // namespace

Result<proto::DocumentRow> read_document_row(const Tables& tables, ShardId shard,
                                             std::string_view document_id,
                                             const rocksdb::Snapshot* snapshot) {
  return tables
      .read_message<proto::DocumentRow>(Table::kState, make_document_key(shard, document_id), snapshot)
      .map([](std::optional<proto::DocumentRow> row) {
        return std::move(row).value_or(proto::DocumentRow());
      });
}

std::vector<uint32_t> list_passage_indexes(const proto::DocumentRow& row, uint64_t start_index,
                                           size_t max_count) {
  std::vector<uint32_t> indexes;
  for (int bound = 0; bound + 1 < row.index_bounds_size(); bound += 2) {
    for (uint64_t index = std::max<uint64_t>(start_index, row.index_bounds(bound));
         index < row.index_bounds(bound + 1) && indexes.size() < max_count; ++index) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

Status visit_document_records(const StoreReader& reader, std::string_view document_id,
                              std::span<const uint32_t> indexes,
                              absl::FunctionRef<bool(uint32_t, PassageRecord&)> visit_record) {
  for (size_t first = 0; first < indexes.size(); first += kLookupRecordCount) {
    std::vector<std::string> ids;
    for (const uint32_t index :
         indexes.subspan(first, std::min(kLookupRecordCount, indexes.size() - first))) {
      ids.push_back(format_passage_id({document_id, index}));
    }
    Result<std::vector<PassageRecord>> records =
        reader.read_records(std::vector<std::string_view>(ids.begin(), ids.end()));
    DRIFTLESS_RETURN_IF_ERROR(records);
    for (size_t offset = 0; offset < ids.size(); ++offset) {
      if (!visit_record(indexes[first + offset], (*records)[offset])) {
        return {};
      }
    }
  }
  return {};
}

Status visit_document_metadata(const StoreReader& reader, std::string_view document_id,
                               const proto::DocumentRow& row,
                               absl::FunctionRef<bool(const std::string&)> visit_metadata) {
  if (!row.groups().empty()) {
    std::ignore =
        std::ranges::all_of(row.groups(), visit_metadata, &proto::DocumentRow::MetadataGroup::metadata);
    return {};
  }
  return visit_document_records(
      reader, document_id, list_passage_indexes(row),
      [&](uint32_t /*index*/, const PassageRecord& record) { return visit_metadata(record.metadata); });
}

Result<std::string> find_document_metadata(const StoreReader& reader, std::string_view document_id,
                                           const proto::DocumentRow& row) {
  std::string found;
  if (row.named_passage_count() != 0) {
    DRIFTLESS_RETURN_IF_ERROR(
        visit_document_metadata(reader, document_id, row, [&](const std::string& metadata) {
          found = has_document_field(document_id, metadata) ? metadata : "";
          return found.empty();
        }));
  }
  return found;
}

std::string compute_metadata_digest(const proto::DocumentRow& row) {
  if (row.index_bounds().empty()) {
    return "";
  }
  std::string content = row.groups().empty() ? std::to_string(row.metadata_hash()) : "";
  for (const proto::DocumentRow::MetadataGroup& group : row.groups()) {
    content.append(group.metadata()).push_back('\n');
  }
  return encode_value_digest(compute_value_digest(content));
}

Status update_document_rows(const Tables& tables, ShardId shard, std::span<const PassageChange> changes,
                            const DocumentMarks& marks, RowBatch& batch, PendingDocumentRows* pending_rows) {
  PendingDocumentRows own_rows;
  PendingDocumentRows& rows = pending_rows != nullptr ? *pending_rows : own_rows;
  for (const auto& [document_id, delta] : list_deltas(changes)) {
    const auto pending = rows.find(document_id);
    const Result<proto::DocumentRow> stored =
        pending != rows.end() ? std::move(pending->second) : read_document_row(tables, shard, document_id);
    DRIFTLESS_RETURN_IF_ERROR(stored);
    RowEditor editor(document_id, *stored);
    editor.remove_passages(delta.removed);
    editor.add_passages(delta.added);
    proto::DocumentRow row = std::move(editor).build_row();
    const auto mark = marks.find(document_id);
    row.set_is_incomplete(mark == marks.end() ? stored->is_incomplete() : mark->second);
    if (row.index_bounds().empty()) {
      row.Clear();
    }
    rows.insert_or_assign(std::string(document_id), std::move(row));
  }
  write_document_rows(shard, own_rows, batch);
  return {};
}

void write_document_rows(ShardId shard, const PendingDocumentRows& rows, RowBatch& batch) {
  for (const auto& [document_id, row] : rows) {
    if (row.index_bounds().empty()) {
      batch.remove(Table::kState, make_document_key(shard, document_id));
    } else {
      batch.put(Table::kState, make_document_key(shard, document_id), row.SerializeAsString());
    }
  }
}

}  // namespace driftless
