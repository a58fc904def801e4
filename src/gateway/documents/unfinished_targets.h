// Records on the lock shard which documents an update or a delete by filter changes, so that the repetition
// of a failed document write does not undo that. A delete also marks its documents as unfinished while it
// runs, so that a read does not present what remains of one as the whole.
#pragma once

#include "gateway/documents/filter_change.h"
#include "gateway/documents/incomplete_documents.h"
#include "proto/selection.pb.h"

namespace driftless {

// For one group of documents, while its lock is held. The arguments must outlive it.
class UnfinishedTargets {
 public:
  UnfinishedTargets(const GatewayContext& context, const FilterChange& change, DocumentLock& lock)
      : context_(context), change_(change), lock_(lock) {}

  // Call it first.
  Task<Status> read_documents(std::span<const std::string> document_ids);
  // Call it before the targets are changed, with all targets of each document at once.
  Task<Status> record_targets(std::span<const std::vector<proto::SelectedPassage>> targets_by_shard);
  // Call it last. Removes the marks of this delete, and all marks of a document without passages.
  Task<Status> finish_deleted_documents();

 private:
  bool is_delete() const { return !change_.get_replaced_fields(); }
  // Returns the passage indexes of those of document_ids that had a row before this change.
  Task<Result<StoredIndexes>> read_unfinished_indexes(std::span<const std::string> document_ids) const;

  const GatewayContext& context_;
  const FilterChange& change_;
  DocumentLock& lock_;
  LockShardState state_;  // Its rows lack the deleted_indexes of this change.
  std::vector<std::string> changed_ids_;
};

}  // namespace driftless
