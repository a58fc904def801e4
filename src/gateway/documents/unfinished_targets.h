// Records an update or a delete by filter in the rows of the unfinished documents that it changes, so that
// the repetition of their failed writes does not undo it.
#pragma once

#include "gateway/documents/change_state.h"
#include "gateway/documents/filter_change.h"
#include "proto/selection.pb.h"

namespace driftless {

// For one group of documents, while its lock is held. The arguments must outlive it.
class UnfinishedTargets {
 public:
  UnfinishedTargets(const GatewayContext& context, const FilterChange& change, DocumentLock& lock)
      : context_(context), change_(change), lock_(lock) {}

  // Call it first.
  Task<Status> read_documents(std::span<const std::string> document_ids);
  // Call it before the targets are changed.
  Task<Status> record_targets(std::span<const std::vector<proto::SelectedPassage>> targets_by_shard);
  // Call it last. A document of which the change has deleted every passage is finished.
  Task<Status> finish_deleted_documents();

 private:
  const GatewayContext& context_;
  const FilterChange& change_;
  DocumentLock& lock_;
  UnfinishedDocuments unchanged_;
  UnfinishedDocuments changed_;
};

}  // namespace driftless
