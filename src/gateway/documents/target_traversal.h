// Visits the targets of a write by filter, in an order that is consistent with the writes of documents.
//
// A listing in the order of IDs finds the documents that have a target. Each group of them is then locked and
// read again, so a document is changed before or after an amendment, and other documents stay writable.
#pragma once

#include <set>

#include "gateway/documents/filter_change.h"
#include "gateway/selection/write_targets.h"
#include "proto/selection.pb.h"

namespace driftless {

// Some targets of one shard.
struct TargetBatch {
  ShardId shard{};
  std::span<const proto::SelectedPassage> passages;
  // A target that is edited after it was found remains one as long as it matches this filter.
  const std::string& condition_filter;
  // Writes must carry its fencing token, and reads must be recorded in it. Null if no lock is held.
  DocumentLock* lock = nullptr;
  // In a delete, the passages ID#0 whose documents have no other passage left. May be null.
  const std::set<std::string>* whole_document_passage_ids = nullptr;
};

using TargetVisitor = std::function<Task<Status>(const TargetBatch&)>;

// Visits each target once, unless it is edited meanwhile. That includes the targets whose write had failed or
// was abandoned before the call.
Task<Status> visit_targets_for_write(const GatewayContext& context, FilterChange& change,
                                     const WriteTargets& targets, const TargetVisitor& visit_batch);

// The same without locks and barriers, so it may miss the targets of concurrent and failed writes.
Task<Status> visit_targets_for_read(const GatewayContext& context, const WriteTargets& targets,
                                    const TargetVisitor& visit_batch);

}  // namespace driftless
