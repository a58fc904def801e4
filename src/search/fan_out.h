// Sends the first requests of a batch's rounds.
#pragma once

#include "search/call_table.h"

namespace driftless {

// The peers of a batch's first requests.
struct BatchTargets {
  struct Target {
    const NodeRoute* peer = nullptr;  // In the routes.
    PeerIndex peer_index;
    ShardSetList sets;
    ShardList shards;  // Of those sets.
  };
  // A shard that is likely to be excluded gets separate requests, so that its refusals wait for no scan.
  struct DeferredSet {
    ShardSetId set{};
    ReplicaMask skipped_replicas = 0;
    proto::ExclusionReason reason = proto::EXCLUSION_UNREACHABLE;
  };

  std::vector<Target> targets;
  std::vector<DeferredSet> deferred_sets;
  std::shared_ptr<const ShardSetList> all_sets;  // Those of the two lists above.
  std::optional<TimeSlot> time_slot;             // Set if the targets are aggregators.
};

// Returns nothing if some slice has no working aggregator.
std::optional<BatchTargets> select_aggregators(TimePoint now, ReplicaChooser& chooser,
                                               const RouteTable& routes, TimeSlot time_slot);

BatchTargets select_nodes(TimePoint now, ReplicaChooser& chooser, const SearchJob& job, size_t query_count,
                          std::optional<uint64_t> time_slot);

// The rounds must be scans, and belong to `calls`.
void send_first_requests(TimePoint now, CallTable& calls, const BatchTargets& batch_targets,
                         std::span<Round* const> rounds);

}  // namespace driftless
