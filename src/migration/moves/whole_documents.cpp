#include "migration/moves/whole_documents.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "common/hash.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "migration/moves/protocol.h"
#include "migration/moves/stored_state.h"
#include "migration/value_rules/unicode.h"
#include "proto/legacy_write.pb.h"
#include "schema/passage.h"

namespace driftless {
namespace {

using FilterMark = proto::legacy::UnfinishedDocumentMarks::FilterMark;

// What a reported hash says about a document.
enum class MarkProperty : uint8_t {
  kHasNoWrite,    // Only changes by filter have listed it.
  kDeleteBound,   // The value is the first index of a run that a delete has selected, or one above its last.
  kUpdateBound,   // The same for an update.
  kDeleteCount,   // The value is the number of passages that a delete has selected.
  kUpdatedField,  // The value is the hash of a field's name.
  kUpdatesAllFields,
};

uint64_t hash_mark_property(uint64_t document_hash, MarkProperty property, uint64_t value = 0) {
  const std::array<uint64_t, 3> numbers{document_hash, static_cast<uint64_t>(property), value};
  return hash_bytes({reinterpret_cast<const char*>(numbers.data()), sizeof(numbers)});
}

std::set<uint64_t> list_marked_indexes(const FilterMark& mark) {
  std::set<uint64_t> indexes;
  for (const auto& range : mark.indexes()) {
    for (uint64_t index = range.first(); index <= range.last(); ++index) {
      indexes.insert(index);
    }
  }
  return indexes;
}

void append_mark_hashes(const proto::legacy::UnfinishedDocumentMarks& marks, std::vector<uint64_t>& hashes) {
  const auto add_property = [&](MarkProperty property, uint64_t value = 0) {
    hashes.push_back(hash_mark_property(hash_unfinished_document(marks.id_digest()), property, value));
  };
  const auto add_bounds = [&](MarkProperty property, const std::set<uint64_t>& indexes) {
    for (const uint64_t index : indexes) {
      if (!indexes.contains(index - 1)) {
        add_property(property, index);
      }
      if (!indexes.contains(index + 1)) {
        add_property(property, index + 1);
      }
    }
  };
  add_property(MarkProperty::kHasNoWrite);
  if (const std::set<uint64_t> indexes = list_marked_indexes(marks.delete_mark()); !indexes.empty()) {
    add_bounds(MarkProperty::kDeleteBound, indexes);
    add_property(MarkProperty::kDeleteCount, indexes.size());
  }
  add_bounds(MarkProperty::kUpdateBound, list_marked_indexes(marks.update_mark()));
  for (const uint64_t field_hash : marks.update_mark().field_hashes()) {
    add_property(MarkProperty::kUpdatedField, field_hash);
  }
  if (marks.update_mark().covers_all_fields()) {
    add_property(MarkProperty::kUpdatesAllFields);
  }
}

// Compares the passages of one listed document with its marks.
class MarkedDocument {
 public:
  MarkedDocument(uint64_t document_hash, const absl::flat_hash_set<uint64_t>& reported_hashes)
      : document_hash_(document_hash), reported_hashes_(reported_hashes) {}

  void add_passage(uint64_t index, std::string_view metadata) {
    const auto [entry, is_new] = value_hashes_by_metadata_.try_emplace(hash_bytes(metadata));
    if (is_new) {
      entry->second = hash_updated_values(metadata);
    }
    value_hashes_by_index_[index] = entry->second;
  }

  // Whether no write has begun, a delete has left all or none of its targets, and the targets of an update
  // agree in its fields.
  bool is_whole() const {
    const size_t remaining_count = list_target_values(MarkProperty::kDeleteBound).size();
    const std::vector<uint64_t> values = list_target_values(MarkProperty::kUpdateBound);
    return has_property(MarkProperty::kHasNoWrite) &&
           (remaining_count == 0 || has_property(MarkProperty::kDeleteCount, remaining_count)) &&
           std::ranges::adjacent_find(values, std::not_equal_to()) == values.end();
  }

 private:
  bool has_property(MarkProperty property, uint64_t value = 0) const {
    return reported_hashes_.contains(hash_mark_property(document_hash_, property, value));
  }

  uint64_t hash_updated_values(std::string_view metadata) const {
    uint64_t sum = 0;
    for (const auto& [field, value] : parse_metadata(metadata)) {
      const uint64_t field_hash = hash_bytes(compute_sha256(legacy::normalize_text(field)));
      if (!value.is_null() && (has_property(MarkProperty::kUpdatesAllFields) ||
                               has_property(MarkProperty::kUpdatedField, field_hash))) {
        sum += hash_bytes(format_json(value), field_hash);
      }
    }
    return sum;
  }

  // Returns the hash_updated_values() of each passage that lies within the bounds.
  std::vector<uint64_t> list_target_values(MarkProperty bound) const {
    std::vector<uint64_t> values;
    uint64_t next_index = 0;
    bool is_target = false;
    for (const auto& [index, value_hash] : value_hashes_by_index_) {
      for (; next_index <= index; ++next_index) {
        is_target ^= has_property(bound, next_index);
      }
      if (is_target) {
        values.push_back(value_hash);
      }
    }
    return values;
  }

  uint64_t document_hash_;
  const absl::flat_hash_set<uint64_t>& reported_hashes_;
  absl::flat_hash_map<uint64_t, uint64_t> value_hashes_by_metadata_;
  std::map<uint64_t, uint64_t> value_hashes_by_index_;
};

}  // namespace

Result<std::vector<uint64_t>> list_whole_document_hashes(const ShardView& view) {
  const Result<std::vector<std::string>> rows = view.read_unfinished_documents();
  DRIFTLESS_RETURN_IF_ERROR(rows);
  std::vector<uint64_t> hashes;
  for (const std::string& row : *rows) {
    proto::legacy::UnfinishedDocumentMarks marks;
    if (marks.ParseFromString(row) && marks.change_id().empty() &&
        (marks.has_delete_mark() || marks.has_update_mark())) {
      append_mark_hashes(marks, hashes);
    }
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
  std::map<uint64_t, MarkedDocument> documents;
  DRIFTLESS_RETURN_IF_ERROR(view.visit_records({}, [&](const PassageRecord& record) {
    const std::optional<PassageLocation> location = parse_passage_id(record.id);
    if (location && !rules.find_destination(record.id, record.version)) {
      if (const uint64_t document_hash = hash_unfinished_document(compute_sha256(location->document_id));
          reported_hashes.contains(document_hash)) {
        documents.try_emplace(document_hash, document_hash, reported_hashes)
            .first->second.add_passage(location->index, record.metadata);
      }
    }
    return !is_cancelled;
  }));
  if (is_cancelled) {
    return make_error(ErrorCode::kUnavailable, "the node is stopping");
  }
  for (const auto& [document_hash, document] : documents) {
    if (!document.is_whole()) {
      incomplete_hashes.insert(document_hash);
    }
  }
  return incomplete_hashes;
}

}  // namespace driftless
