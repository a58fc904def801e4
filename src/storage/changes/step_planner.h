// Chooses the documents of a change's next log entry. Only the primary plans, and no result depends on
// whether its view is current: the applier checks each step.
#pragma once

#include "common/cluster_version.h"
#include "storage/changes/change_queue.h"
#include "storage/shard_store.h"

namespace driftless {

// The passages that matched a change's filter at one time. The targets of a change can only disappear, so the
// list serves all its later steps.
struct ChangeCandidates {
  // Ascending. It has every match between the change's cursor and end_version.
  std::vector<Version> versions;
  Version end_version = 0;
  // See FilterChangeStep.
  Version listed_version = 0;
};

// A step ends with the document that reaches one of the first three limits. Reads wait for the entries before
// them, so it should take about as long to apply as a batch of a bulk write.
struct StepLimits {
  size_t passage_count = 4096;
  size_t text_bytes = size_t{512} << 10;
  uint64_t cost_bytes = size_t{512} << 10;  // See DocumentVerdict.
  // Only puts of single passages can make a document this large.
  size_t max_document_text_bytes = size_t{128} << 20;
  ClusterVersion cluster_version = get_cluster_version();
};

struct StepPlan {
  proto::FilterChangeStep step;
  uint64_t cost_bytes = 0;
  size_t blocked_key_count = 0;  // The step deals with this many of the first blocked documents.
};

// Lists the next candidates without an index, from at most version_count records.
[[nodiscard]] Result<ChangeCandidates> scan_candidates(const ShardView& view, const RunningChange& change,
                                                       size_t version_count);

// queue and cache are those of view. The documents of blocked_keys precede the candidates. A change that
// names its document needs no candidates. Fails while a text awaits its repair, and with kOverloaded while an
// update awaits a declaration.
[[nodiscard]] Result<StepPlan> plan_step(const ShardView& view, const ChangeQueue& queue,
                                         const ChangeCache& cache, size_t change_index,
                                         const ChangeCandidates& candidates,
                                         std::span<const std::string> blocked_keys,
                                         const StepLimits& limits = {});

}  // namespace driftless
