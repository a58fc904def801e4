#include "replica/vectors/row_integrity.h"

#include "common/hash.h"
#include "replica/vectors/checked_rows.h"

namespace driftless {
namespace {

// Returns false if the index holds another vector.
Result<bool> rewrite_missing_vector(ReplicaContext& replica, const ShardIndex& index, const ShardView& view,
                                    const PassageRecord& record) {
  const Result<std::vector<std::string>> texts = view.read_texts({&record, 1});
  DRIFTLESS_RETURN_IF_ERROR(texts);
  auto vectors = replica.node.drift.embed_verified(index.get_space(), {{texts->front()}});
  if (!vectors) {
    return true;  // The next scrub tries again.
  }
  const StoredVector stored{record.version, index.get_space(), std::move(vectors->front())};
  if (!is_row_intact(index, record, &stored)) {
    return false;
  }
  write_vectors(replica, index.get_space(), {&stored, 1});
  return true;
}

}  // namespace

bool holds_vector(const ShardIndex& index, const PassageRecord& record, std::string_view vector) {
  return index.holds_row(
      {record.id, {record.version, record.get_indexed_text_digest()}, vector, record.metadata});
}

bool is_row_intact(const ShardIndex& index, const PassageRecord& record, const StoredVector* stored) {
  return stored && stored->measured_space == index.get_space() &&
         compute_vector_digest(stored->vector) == record.find_digest(index.get_space()) &&
         holds_vector(index, record, stored->vector);
}

Result<std::optional<PassageRecord>> find_damaged_record(ReplicaContext& replica, const ShardIndex& index,
                                                         LogPosition applied_position, const ShardView& view,
                                                         Version version) {
  Result<std::optional<PassageRecord>> record = view.find_record(version);
  DRIFTLESS_RETURN_IF_ERROR(record);
  const auto stored = view.find_vector(index.get_space(), version);
  DRIFTLESS_RETURN_IF_ERROR(stored);
  if (!*record || is_row_intact(index, **record, *stored ? &**stored : nullptr)) {
    return std::nullopt;
  }
  const std::optional<RowValues> indexed = index.find((*record)->id);
  const bool is_indexed = indexed && indexed->version == version;
  if (!is_indexed && LogPosition{view.get_state().applied_position()} > applied_position) {
    return std::nullopt;  // Its entry may be about to be applied.
  }
  const Result<bool> is_rewritten =
      is_indexed && !*stored ? rewrite_missing_vector(replica, index, view, **record) : false;
  DRIFTLESS_RETURN_IF_ERROR(is_rewritten);
  if (*is_rewritten) {
    return std::nullopt;  // An earlier write failed, which is not drift.
  }
  return record;
}

}  // namespace driftless
