// Sends the first requests of a batch's rounds.
#pragma once

#include "search/call_table.h"

namespace driftless {

// The nodes of a batch's first requests.
struct BatchTargets {
  struct Target {
    uint32_t node = 0;
    ShardSetList sets;
    ShardList shards;  // Of those sets.
  };
  // A shard that is likely to be excluded gets separate requests, so that its refusals wait for no scan.
  // A returning shard is also in a target.
  struct DeferredSet {
    ShardSetId set{};
    ReplicaMask skipped_replicas = 0;
    proto::ExclusionReason reason = proto::EXCLUSION_UNREACHABLE;
    ReplicaMask probed_replicas = 0;  // Skipped ones that the batch's first search asks nevertheless.
  };

  std::vector<Target> targets;
  std::vector<DeferredSet> deferred_sets;
  std::shared_ptr<const ShardSetList> all_sets;  // Those of the two lists above, each once.
};

BatchTargets select_nodes(TimePoint now, ReplicaChooser& chooser, const SearchJob& job, size_t query_count);

// The rounds must be scans, and belong to `calls`.
void send_first_requests(TimePoint now, CallTable& calls, const BatchTargets& batch_targets,
                         std::span<Round* const> rounds);

}  // namespace driftless
