// Tracks which shards have answered one round of a search, and what the replicas of the others have said.
#pragma once

#include <span>
#include <vector>

#include "search/merge.h"

namespace driftless {

// Holds for each shard of a set.
struct ShardSearchState {
  ReplicaMask tried_replicas = 0;
  ReplicaMask final_refusals = 0;      // For the replica's state, or by a failed connection.
  ReplicaMask transient_refusals = 0;  // Such a replica is asked again after a backoff.
  ReplicaMask unhealthy_replicas = 0;  // Those whose last refusal was not caused by load.
  // The final refusals that a new epoch can end, and when those replicas are asked again, once that is set.
  ReplicaMask unverified_refusals = 0;
  TimePoint refusal_expiry_time;
  proto::ExclusionReason reason = proto::EXCLUSION_UNREACHABLE;
  std::optional<uint32_t> list_index;  // Of the hit list that serves it.
  uint16_t request_count = 0;          // Of the open ones.
  bool is_open = false;                // Neither served nor given up.
  bool is_watched = false;
  bool needs_request = false;
  bool needs_budget = false;  // For that request, because its predecessor may have caused work.
  bool is_split = false;      // The set is a group whose shards have states of their own.
};

// Its work grows with the groups and not with the shards, until a reply splits a group.
// Invariant: the hit lists cover disjoint shards.
class ShardCoverage {
 public:
  ShardCoverage(RouteTablePointer routes, std::shared_ptr<const ShardSetList> sets);
  // Without a copy constructor, a growing vector of rounds moves the hit lists.
  ShardCoverage(ShardCoverage&&) = default;
  ShardCoverage& operator=(ShardCoverage&&) = default;

  const RouteTablePointer& get_routes() const { return routes_; }
  std::span<const ShardSetId> get_sets() const { return *sets_; }
  size_t get_shard_count() const { return shard_count_; }
  size_t get_open_count() const { return open_count_; }
  bool has_served_all_shards() const { return served_count_ == shard_count_; }
  std::span<HitList> get_hit_lists() { return hit_lists_; }
  // Returns `sets`, with the single shards of each split group instead of it.
  ShardSetList resolve_sets(std::span<const ShardSetId> sets) const;
  // The set must be resolved.
  ShardSearchState& get_state(ShardSetId set) {
    return routes_->is_group(set) ? group_states_[to_underlying(set)]
                                  : shard_states_[to_underlying(set) - group_states_.size()];
  }

  // node is an index into RouteTable::nodes.
  void record_request(uint32_t node, std::span<const ShardSetId> sets);
  // Each of these two ends a request, and watches its open sets that are in no other.
  void record_reply(uint32_t node, std::span<const ShardSetId> sets, HitList hits,
                    std::span<const ShardExclusion> refusals);
  void record_failure(uint32_t node, std::span<const ShardSetId> sets, ErrorCode code);
  // Likewise. The node may be asked again.
  void record_cancellation(uint32_t node, std::span<const ShardSetId> sets);
  // Drops each hit list that serves one of the ascending shards, and watches all of its sets.
  void discard_lists(std::span<const ShardId> shards);

  // Marks an open set as needing a further request. This and the following methods take resolved sets.
  void watch_set(ShardSetId set);
  // Watches a set from before the first requests. It is never requested from skipped_replicas.
  void defer_set(ShardSetId set, ReplicaMask skipped_replicas, proto::ExclusionReason reason);
  // A reply that still arrives for the set counts.
  void close_set(ShardSetId set);
  // Returns the open sets that have been watched.
  std::span<const ShardSetId> list_watched_sets();

 private:
  void split_group(ShardSetId group);
  // Returns the sets that no refusal names.
  ShardSetList record_refusals(uint32_t node, std::span<const ShardSetId> sets,
                               std::span<const ShardExclusion> refusals);
  void record_refusal(uint32_t node, ShardSetId set, proto::ExclusionReason reason);
  bool try_accept_list(std::span<const ShardSetId> sets, HitList hits);
  void end_request(std::span<const ShardSetId> sets);
  ReplicaMask get_replica_bit(uint32_t node, ShardSetId set) const;

  RouteTablePointer routes_;
  std::shared_ptr<const ShardSetList> sets_;
  size_t shard_count_;
  size_t open_count_;        // In shards.
  size_t served_count_ = 0;  // Likewise.
  std::vector<ShardSearchState> group_states_;
  std::vector<ShardSearchState> shard_states_;  // By ShardId. Empty until a group is split.
  std::vector<ShardSetId> watched_sets_;
  std::vector<HitList> hit_lists_;
  std::vector<size_t> served_counts_;  // The number of shards of each list.
};

}  // namespace driftless
