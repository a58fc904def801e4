// Decides what remains to be done for a group of documents that an earlier attempt has begun. Has no I/O.
//
// A line that was refused stays refused. Any other is acknowledged only if the change itself has
// applied all its mutations, or if it deletes a document that is absent. Otherwise it gets an error. Success
// is never inferred from what other requests have done.
//
// A document is continued only while the lock shard lists it as unfinished by this change, since any later
// write of the document replaces that row. Of its passages, those stay that the change has already written,
// and those that a put has written since it began.
#pragma once

#include "access/wall_guard.h"
#include "gateway/documents/change_state.h"
#include "gateway/documents/document_change.h"

namespace driftless {

class GroupRepetition {
 public:
  // lines and ids are those of apply_document_line, and must outlive this object.
  GroupRepetition(std::span<const DocumentLine> lines, std::span<const std::string> ids, const Caller& caller,
                  std::string_view change_id, proto::ChangeRecord record,
                  const UnfinishedDocuments& unfinished, std::span<const proto::ChangeState> progress);

  // Call it for each stored passage of ids.
  void add_stored_passage(const proto::DocumentPassage& passage, const std::string& metadata);

  // changes has the stored state. Sets the remaining work in it, and returns the outcome of each line.
  // trial_results are those of apply_document_lines on a copy of changes. A cancellation refuses the lines
  // that have remaining work.
  std::vector<LineResult> continue_lines(std::span<DocumentChange> changes,
                                         std::span<const LineResult> trial_results,
                                         const DocumentRules& rules, bool is_cancellation);
  // Returns the update that removes this change from the rows of the documents with no remaining work.
  proto::ChangeStateUpdate make_completion_update(std::span<const DocumentChange> changes) const;

 private:
  struct Document {
    std::vector<const DocumentLine*> lines;               // The accepted ones.
    std::vector<uint64_t> deleted_indexes;                // As the first attempt has planned them.
    std::optional<proto::UnfinishedDocument> unfinished;  // Unset unless the row is this change's.
    absl::flat_hash_set<uint64_t> later_indexes;          // Of the passages that puts have written.
    MetadataSet later_metadata;                           // Of those passages.
    MetadataSet pending_metadata;                         // Of the passages that remain to be replaced.
  };

  bool is_applied(size_t document_index, uint64_t passage_index) const;
  size_t count_applied_puts(size_t index) const;
  bool is_complete(size_t index, const DocumentChange& change) const;
  bool may_have_later_delete(size_t document_index, uint64_t passage_index) const;
  bool has_put_outside_wall(const Document& document);
  Status check_target(size_t index, std::span<const LineResult> trial_results) const;
  Status continue_document(size_t index, DocumentChange& change, const Filter& mandatory_filter);

  const std::span<const DocumentLine> lines_;
  const std::span<const std::string> ids_;
  std::shared_ptr<WallGuard> walls_;
  const proto::ChangeRecord record_;
  std::vector<LineResult> recorded_results_;  // Parallel to lines_.
  std::vector<Document> documents_;           // Parallel to ids_.
  absl::flat_hash_set<uint64_t> applied_id_hashes_;
  std::vector<proto::RecentDeletes> recent_deletes_;  // Indexed by shard.
};

// The inverse of what the constructor reads from a record.
void record_line_results(std::span<const DocumentLine> lines, std::span<const std::string> ids,
                         std::span<const DocumentChange> changes, std::span<const LineResult> results,
                         proto::ChangeRecord& record);

// Returns what every amendment among changes replaces, or nothing if none amends a stored document.
std::optional<proto::ReplacedFields> list_replaced_fields(std::span<const DocumentChange> changes);

// The same for any order of the fields, and with or without those that are null.
uint64_t hash_metadata(std::string_view metadata);

}  // namespace driftless
