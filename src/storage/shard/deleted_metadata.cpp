#include "storage/shard/deleted_metadata.h"

#include <absl/functional/function_ref.h>

#include <map>

#include "common/hash.h"
#include "common/passages/document_hash.h"
#include "common/passages/document_id.h"
#include "storage/tables/row_cursor.h"

namespace driftless {
namespace {

// A row is an array with the hashes of this many consecutive passages of one document. It ends with the last
// deleted one, and has zero for the others.
constexpr uint64_t kRowPassageCount = 256;
constexpr size_t kHashBytes = sizeof(uint64_t);
// A hash has this bit. It is cleared for a passage that was deleted together with the first one of its
// document, and had other metadata than that.
constexpr uint64_t kSeparateDeletionBit = 1;
// For an ID that has been deleted with different metadata.
constexpr uint64_t kDifferingMetadata = 2;

struct HashPosition {
  Key key;
  size_t offset = 0;
};

HashPosition locate_hash(ShardId shard, std::string_view passage_id) {
  const std::optional<PassageLocation> location = parse_passage_id(passage_id);
  HashPosition position{Key(shard, StateRow::kDeletedMetadata)};
  position.key.append(hash_bytes(get_routing_key(passage_id)));
  if (location) {
    position.key.append(location->index / kRowPassageCount);
    position.offset = location->index % kRowPassageCount * kHashBytes;
  }
  return position;
}

// Each of these rows has one version. No row of hashes or of deleted_wall_rows.h has such a number after the
// routing key.
constexpr uint64_t kSharedChangeRowNumber = ~uint64_t{0};
constexpr uint64_t kDocumentChangeRowNumber = ~uint64_t{3};
constexpr uint64_t kPassageChangeRowNumber = ~uint64_t{4};

uint64_t select_change_row_number(std::string_view passage_id) {
  return parse_passage_id(passage_id) ? kDocumentChangeRowNumber : kPassageChangeRowNumber;
}

Key make_change_key(ShardId shard, std::string_view routing_key, uint64_t row_number) {
  return std::move(Key(shard, StateRow::kDeletedMetadata).append(hash_bytes(routing_key)).append(row_number));
}

// The seed keeps rows with equal metadata from being linked, or tested without a guess of the ID.
uint64_t hash_metadata(std::string_view passage_id, std::string_view metadata) {
  return hash_bytes(metadata, hash_bytes(get_routing_key(passage_id), 1)) | kSeparateDeletionBit;
}

Result<std::string> read_state_row(const Tables& tables, const Key& key) {
  rocksdb::PinnableSlice value;
  return tables.read_row(Table::kState, key, value).map([&](bool /*exists*/) { return value.ToString(); });
}

bool is_same_hash(uint64_t stored_hash, uint64_t hash) {
  return (stored_hash | kSeparateDeletionBit) == (hash | kSeparateDeletionBit);
}

// Returns the metadata of each deleted passage ID#0, by its document.
std::map<std::string_view, std::string_view> find_deleted_first_passages(
    std::span<const PassageChange> changes) {
  std::map<std::string_view, std::string_view> first_metadata;
  for (const auto& [previous, current, text] : changes) {
    if (const auto location = current ? std::nullopt : parse_passage_id(previous->id);
        location && location->index == 0) {
      first_metadata[location->document_id] = previous->metadata;
    }
  }
  return first_metadata;
}

// Returns zero for a passage that has never been deleted.
Result<uint64_t> read_deleted_hash(const Tables& tables, ShardId shard, std::string_view passage_id) {
  const HashPosition position = locate_hash(shard, passage_id);
  return read_state_row(tables, position.key).map([&](std::string_view hashes) {
    return decode_trailing_number(hashes.substr(std::min(position.offset, hashes.size()), kHashBytes));
  });
}

// The rows of hashes that one log entry changes.
class DeletedHashRows {
 public:
  DeletedHashRows(const Tables& tables, ShardId shard) : tables_(tables), shard_(shard) {}

  // Records a deletion of the passage.
  Status add_hash(std::string_view passage_id, uint64_t hash) {
    return update_hash(passage_id, [&](uint64_t stored_hash) {
      return stored_hash == 0 || is_same_hash(stored_hash, hash) ? hash : kDifferingMetadata;
    });
  }

  // The same, unless the passage has never been deleted.
  Status compare_hash(std::string_view passage_id, uint64_t hash) {
    return update_hash(passage_id, [&](uint64_t stored_hash) {
      return stored_hash == 0 || is_same_hash(stored_hash, hash) ? stored_hash : kDifferingMetadata;
    });
  }

  void write_rows(RowBatch& batch) const {
    for (const auto& [key, hashes] : rows_) {
      if (!hashes.empty()) {
        batch.put(Table::kState, Key().append(key), hashes);
      }
    }
  }

 private:
  Status update_hash(std::string_view passage_id, absl::FunctionRef<uint64_t(uint64_t)> compute_hash) {
    const auto [key, offset] = locate_hash(shard_, passage_id);
    const auto [row, is_new] = rows_.try_emplace(std::string(key.view()));
    std::string& hashes = row->second;
    if (is_new) {
      Result<std::string> stored = read_state_row(tables_, key);
      DRIFTLESS_RETURN_IF_ERROR(stored);
      hashes = std::move(*stored);
    }
    const std::string_view stored_hash =
        std::string_view(hashes).substr(std::min(offset, hashes.size()), kHashBytes);
    if (const uint64_t hash = compute_hash(decode_trailing_number(stored_hash)); hash != 0) {
      hashes.resize(std::max(hashes.size(), offset + kHashBytes));
      hashes.replace(offset, kHashBytes, Key().append(hash).view());
    }
    return {};
  }

  const Tables& tables_;
  const ShardId shard_;
  std::map<std::string, std::string> rows_;
};

}  // namespace

Status record_deleted_metadata(const Tables& tables, ShardId shard, std::span<const PassageChange> changes,
                               bool separates_plain_passages, RowBatch& batch) {
  DeletedHashRows rows(tables, shard);
  const auto first_metadata =
      find_deleted_first_passages(separates_plain_passages ? changes : changes.first(0));
  // By routing key and row number.
  std::map<std::pair<std::string_view, uint64_t>, Version> change_versions;
  for (const auto& [previous, current, text] : changes) {
    if (current) {
      if (previous && previous->metadata != current->metadata) {
        const uint64_t row_number =
            separates_plain_passages ? select_change_row_number(current->id) : kSharedChangeRowNumber;
        change_versions[{get_routing_key(current->id), row_number}] = current->version;
      }
      continue;
    }
    const std::optional<PassageLocation> location = parse_passage_id(previous->id);
    const auto first = location ? first_metadata.find(location->document_id) : first_metadata.end();
    const uint64_t hash = hash_metadata(previous->id, previous->metadata);
    const bool differs_from_first = first != first_metadata.end() && first->second != previous->metadata;
    DRIFTLESS_RETURN_IF_ERROR(
        rows.add_hash(previous->id, differs_from_first ? hash & ~kSeparateDeletionBit : hash));
    if (separates_plain_passages && location && first == first_metadata.end() &&
        has_document_field(location->document_id, previous->metadata)) {
      DRIFTLESS_RETURN_IF_ERROR(rows.compare_hash(format_passage_id({location->document_id, 0}), hash));
    }
  }
  rows.write_rows(batch);
  for (const auto& [row, version] : change_versions) {
    batch.put(Table::kState, make_change_key(shard, row.first, row.second), Key().append(version).view());
  }
  return {};
}

Result<bool> was_passage_deleted(const Tables& tables, ShardId shard, std::string_view passage_id) {
  return read_deleted_hash(tables, shard, passage_id).map([](uint64_t hash) { return hash != 0; });
}

Result<bool> was_deleted_with_other_metadata(const Tables& tables, ShardId shard, std::string_view passage_id,
                                             std::string_view metadata) {
  return read_deleted_hash(tables, shard, passage_id).map([&](uint64_t hash) {
    return hash != 0 && !is_same_hash(hash, hash_metadata(passage_id, metadata));
  });
}

Result<bool> was_any_passage_deleted_with_other_metadata(const Tables& tables, ShardId shard,
                                                         std::string_view document_id,
                                                         std::string_view metadata) {
  const uint64_t expected_hash = hash_metadata(format_passage_id({document_id, 0}), metadata);
  const Key prefix = std::move(Key(shard, StateRow::kDeletedMetadata).append(hash_bytes(document_id)));
  RowCursor rows(tables, Table::kState, Key(prefix).append(uint64_t{0}),
                 Key(prefix).append(uint64_t{UINT32_MAX}), std::nullopt);
  bool differs = false;
  for (; !differs && rows.has_row(); rows.advance()) {
    const std::string_view hashes = rows.get_value();
    for (size_t offset = 0; offset < hashes.size(); offset += kHashBytes) {
      const uint64_t hash = decode_trailing_number(hashes.substr(offset, kHashBytes));
      differs |= hash == kDifferingMetadata || ((hash & kSeparateDeletionBit) != 0 && hash != expected_hash);
    }
  }
  return rows.finish().map([&] { return differs; });
}

Result<bool> was_deleted_only_with_metadata(const Tables& tables, ShardId shard, std::string_view passage_id,
                                            std::string_view metadata) {
  return read_deleted_hash(tables, shard, passage_id).map([&](uint64_t hash) {
    return is_same_hash(hash, hash_metadata(passage_id, metadata));
  });
}

Result<bool> was_deleted_with_first_passage(const Tables& tables, ShardId shard, std::string_view passage_id,
                                            std::string_view metadata) {
  const Result<uint64_t> hash = read_deleted_hash(tables, shard, passage_id);
  DRIFTLESS_RETURN_IF_ERROR(hash);
  if (*hash != (hash_metadata(passage_id, metadata) & ~kSeparateDeletionBit)) {
    return false;
  }
  return read_deleted_hash(tables, shard, format_passage_id({get_routing_key(passage_id), 0}))
      .map([](uint64_t first_hash) { return first_hash != kDifferingMetadata; });
}

Result<bool> has_metadata_changed_after(const Tables& tables, ShardId shard, std::string_view passage_id,
                                        Version version) {
  for (const uint64_t row_number : {select_change_row_number(passage_id), kSharedChangeRowNumber}) {
    const Result<std::string> row =
        read_state_row(tables, make_change_key(shard, get_routing_key(passage_id), row_number));
    DRIFTLESS_RETURN_IF_ERROR(row);
    if (decode_trailing_number(*row) > version) {
      return true;
    }
  }
  return false;
}

Result<bool> has_had_different_metadata(const Tables& tables, ShardId shard, std::string_view document_id) {
  const std::string first_id = format_passage_id({document_id, 0});
  return read_deleted_hash(tables, shard, first_id).and_then([&](uint64_t hash) {
    return hash == kDifferingMetadata ? true
                                      : has_metadata_changed_after(tables, shard, first_id, /*version=*/0);
  });
}

}  // namespace driftless
