// Records on the lock shard which documents an update or a delete by filter changes, so that the repetition
// of a failed document write does not undo that. It also marks its documents as unfinished while it
// runs, so that a read does not present a partly changed one as a whole version.
#pragma once

#include "gateway/documents/filter_change.h"
#include "gateway/documents/filter_marks.h"
#include "proto/selection.pb.h"

namespace driftless {

// By passage index.
using DocumentTargets = std::map<uint64_t, std::pair<ShardId, Version>>;

// For one group of documents, while its lock is held. The arguments must outlive it.
class UnfinishedTargets {
 public:
  UnfinishedTargets(const GatewayContext& context, const FilterChange& change, DocumentLock& lock)
      : context_(context), change_(change), lock_(lock) {}

  // Call it first.
  Task<Status> read_documents(std::span<const std::string> document_ids);
  // Call it before the targets are changed, with all targets of each document at once. A delete counts for
  // absent_ids too, although those documents have no passage. Fails with kConflict if the targets are only a
  // part of a partly updated document.
  Task<Status> record_targets(std::span<const std::vector<proto::SelectedPassage>> targets_by_shard,
                              std::span<const std::string> absent_ids);
  // Call it last. Removes the marks of this change, and all marks of a document without passages.
  Task<Status> finish_documents();

 private:
  bool is_delete() const { return !change_.get_replaced_fields(); }
  // Removes the marks of the earlier changes that are not partly applied. Sets stored_.
  Task<Status> prune_marks(std::span<const std::string> document_ids);
  Status check_whole_document(const std::string& id, const DocumentTargets& targets) const;
  void record_change(proto::UnfinishedDocument& document) const;

  const GatewayContext& context_;
  const FilterChange& change_;
  DocumentLock& lock_;
  LockShardState state_;  // Its rows lack the marks of this change.
  std::vector<std::string> changed_ids_;
  StoredDocuments stored_;  // Of the rows that had an unfinished change.
};

}  // namespace driftless
