// What the log entry of a WriteBatch means. Private to this module.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "access/stored_wall_values.h"
#include "replication/deduplication.h"
#include "replication/write_condition.h"
#include "storage/shard/decoded_entry.h"
#include "storage/shard/deleted_wall_rows.h"
#include "storage/shard/missing_documents.h"
#include "storage/shard/passage_writer.h"

namespace driftless {

// Returns no line unless the shard has a record of the request that is valid at position.
[[nodiscard]] Result<proto::LineOutcomes> read_line_outcomes(const Tables& tables, ShardId shard,
                                                             std::string_view request_id,
                                                             LogPosition position);

// Decides the passage changes of one write, and records its lines. The result depends only on the entry and
// on the applied state. The arguments must outlive it.
class WriteApplier {
 public:
  WriteApplier(const Tables& tables, ShardId shard, proto::ShardState& state, RequestStore& requests,
               DecodedEntry& decoded, AppliedEntry& applied);

  // Call it once. It sets the outcome and the changes in applied, and writes no row of a passage. An error is
  // a storage failure; a rejection of the whole batch is in AppliedEntry::versions.
  [[nodiscard]] Status apply_write();

  // For each element of list_batch_passages(), the version under which its text is stored, or zero.
  const std::vector<Version>& get_text_versions() const { return text_versions_; }
  const DocumentMarks& get_document_marks() const { return document_marks_; }
  const DeletedWallRows& get_deleted_wall_rows() const { return deleted_wall_rows_; }

 private:
  bool is_duplicate() const;
  [[nodiscard]] Status validate_write() const;
  // Fills refusals_. It rejects the whole batch while a pending declaration may yet refuse a line.
  [[nodiscard]] Status check_schema(const proto::SchemaState& schema);
  // Returns whether the schema refuses the mutation or document whose version is due next.
  bool report_refusal();

  [[nodiscard]] Result<Version> apply_mutation(int index);
  [[nodiscard]] Result<std::optional<PassageRecord>> find_current_record(int mutation_index) const;
  // Returns StoredMetadata::document, as it was before the entry.
  [[nodiscard]] Result<std::span<const std::string>> list_document_metadata(std::string_view passage_id);

  // first_passage is the index of its first passage in list_batch_passages().
  [[nodiscard]] Result<Version> apply_document(proto::DocumentMutation& document, size_t first_passage);

  // Asks the gateway for a verdict on values.
  Version defer_mutation(int index, proto::StoredWallValues values);
  // Whether the write has to repeat the wall values of deleted passages.
  bool checks_deleted_walls() const;
  // For the put of an absent passage. Returns nothing if it lifts no wall of a deleted one.
  // has_stored_document is whether the put has been compared with a stored passage of its document.
  [[nodiscard]] Result<std::optional<Version>> check_creation(int index, bool has_stored_document);
  // For a put whose own record lacks the hash of some wall field. It has to repeat all metadata of the
  // deleted passage, or the wall values of the truncated one.
  [[nodiscard]] Result<bool> differs_from_deleted_passage(const proto::Mutation& put);
  // Likewise, a put of ID#N has to repeat all metadata of the other passages of its deleted document.
  [[nodiscard]] Result<bool> differs_from_deleted_document(const proto::Mutation& put);

  Version allocate_version();
  // Moves the ID, text and metadata of put, which is that element of list_batch_passages(), into change.
  void add_put(PassageChange& change, proto::Mutation& put, size_t passage_index);

  const Tables& tables_;
  const ShardId shard_;
  const StoreReader reader_;
  proto::ShardState& state_;
  RequestStore& requests_;
  const DecodedEntry& decoded_;
  proto::WriteBatch& write_;
  AppliedEntry& applied_;
  proto::LineOutcomes recorded_;  // By earlier entries.
  proto::LineOutcomes decided_;   // By this one.
  std::vector<Version> text_versions_;
  DocumentMarks document_marks_;
  // For each ID that a mutation has changed, the index of its last change in applied_.changes.
  absl::flat_hash_map<std::string, size_t> last_changes_;
  absl::flat_hash_map<uint32_t, std::string> refusals_;  // By the index of the version.
  SkippedDocuments skipped_documents_;
  const ShardWallRules wall_rules_{write_};
  const bool tracks_deletions_ = write_.wall_protection().tracks_deletions();
  DeletedWallRows deleted_wall_rows_{tables_, shard_, wall_rules_.get_fields()};
  absl::flat_hash_map<std::string, std::vector<std::string>> document_metadata_;
  absl::flat_hash_set<std::string> undecided_ids_;
  // The ID and metadata of the last document that has no passage that was deleted with other metadata.
  std::pair<std::string, std::string> compared_document_;
};

}  // namespace driftless
