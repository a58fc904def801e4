#include "storage/shard/missing_documents.h"

#include <functional>

#include "common/passages/document_hash.h"
#include "common/passages/document_id.h"
#include "replication/write_condition.h"
#include "schema/document_source.h"
#include "storage/shard/deleted_metadata.h"
#include "storage/shard/document_rows.h"

namespace driftless {
namespace {

Result<bool> may_put_lift_wall(const Tables& tables, ShardId shard, const proto::MissingRestore& restore,
                               const proto::Mutation& put) {
  if (restore.may_remove_walls()) {
    return false;
  }
  // A backup from between a sync's mark and its delete has the deleted metadata.
  if (has_delete_mark(put.metadata())) {
    return true;
  }
  Result<bool> differs = was_deleted_with_other_metadata(tables, shard, put.id(), put.metadata());
  if (!differs || *differs || !restore.has_backup_version()) {
    return differs;
  }
  return has_metadata_changed_after(tables, shard, put.id(), restore.backup_version());
}

}  // namespace

std::pair<std::string, bool> make_skipped_key(const proto::WriteBatch& write, std::string_view passage_id) {
  return {std::string(get_routing_key(passage_id)),
          write.separates_plain_passages() && !parse_passage_id(passage_id)};
}

Result<SkippedDocuments> find_skipped_documents(const Tables& tables, ShardId shard,
                                                const proto::WriteBatch& write,
                                                const absl::flat_hash_map<uint32_t, std::string>& refusals) {
  SkippedDocuments skipped;
  if (!write.has_missing_restore()) {
    return skipped;
  }
  for (const proto::MissingRestore::Document& document : write.missing_restore().documents()) {
    const Result<proto::DocumentRow> row = read_document_row(tables, shard, document.id());
    DRIFTLESS_RETURN_IF_ERROR(row);
    if (document.metadata_digest() != compute_metadata_digest(*row) ||
        document.text_hash() != row->text_hash()) {
      skipped.emplace(std::pair(document.id(), false), kConditionFailedVersion);
    }
  }
  for (int index = 0; index < write.mutations_size(); ++index) {
    const proto::Mutation& put = write.mutations(index);
    const Result<bool> may_lift_wall = may_put_lift_wall(tables, shard, write.missing_restore(), put);
    DRIFTLESS_RETURN_IF_ERROR(may_lift_wall);
    if (*may_lift_wall || refusals.contains(index)) {
      skipped.emplace(make_skipped_key(write, put.id()),
                      *may_lift_wall ? kWallFieldOmittedVersion : kRefusedVersion);
    }
  }
  return skipped;
}

Result<bool> may_store_other_file_version(const Tables& tables, ShardId shard, const proto::Mutation& put,
                                          std::string_view document_metadata,
                                          std::optional<bool> has_stored_text) {
  const std::optional<PassageLocation> location = parse_passage_id(put.id());
  if (!location) {
    return false;
  }
  const bool has_file = has_file_source(put.metadata()) || has_file_source(document_metadata);
  if (document_metadata.empty()) {
    if (has_delete_mark(put.metadata())) {
      return true;
    }
    if (const Result<bool> is_current =
            was_deleted_with_first_passage(tables, shard, put.id(), put.metadata());
        is_current.value_or(true)) {
      return is_current.map(std::logical_not());
    }
    // An amendment may have deleted this passage earlier, so the first one decides.
    const std::string first_id = format_passage_id({location->document_id, 0});
    if (has_file) {
      return was_deleted_only_with_metadata(tables, shard, first_id, put.metadata()).map(std::logical_not());
    }
    // Releases before 0.2.0 recorded no file, so any document may have had one.
    return was_deleted_with_other_metadata(tables, shard, first_id, put.metadata()).map([&](bool differs) {
      return differs && has_document_field(location->document_id, put.metadata());
    });
  }
  if (!has_file) {
    return false;
  }
  const std::string digest = find_document_digest(put.metadata());
  const std::string stored_digest = find_document_digest(document_metadata);
  if (!digest.empty() || !stored_digest.empty()) {
    return get_bytes_digest(digest) != get_bytes_digest(stored_digest);
  }
  // Release 0.2.0 stored no digest.
  return has_stored_text ? !*has_stored_text
                         : was_deleted_only_with_metadata(tables, shard, put.id(), put.metadata())
                               .map(std::logical_not());
}

}  // namespace driftless
