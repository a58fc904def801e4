// Tracks which shards have answered one round of a search, and what the replicas of the others have said.
#pragma once

#include <span>
#include <vector>

#include "search/merge.h"

namespace driftless {

// The index of a node in the routes. Unset, it stands for an aggregator.
using PeerIndex = std::optional<uint32_t>;

struct ShardSearchState {
  ReplicaMask tried_replicas = 0;
  ReplicaMask final_refusals = 0;      // For the replica's state, or by a failed connection.
  ReplicaMask transient_refusals = 0;  // Such a replica is asked again after a backoff.
  ReplicaMask unhealthy_replicas = 0;  // Those whose last refusal was not caused by load.
  ReplicaMask drifted_replicas = 0;    // Those whose last refusal was for drift or its repair.
  proto::ExclusionReason reason = proto::EXCLUSION_UNREACHABLE;
  std::optional<uint32_t> list_index;  // Of the hit list that serves it.
  uint16_t request_count = 0;          // Of the open ones.
  bool is_open = false;                // Neither served nor given up.
  bool is_watched = false;
  bool needs_request = false;
  bool needs_budget = false;  // For that request, because its predecessor may have caused work.
};

// Invariant: the hit lists cover disjoint shards.
class ShardCoverage {
 public:
  ShardCoverage(RouteTablePointer routes, ShardList shards);
  // Without a copy constructor, a growing vector of rounds moves the hit lists.
  ShardCoverage(ShardCoverage&&) = default;
  ShardCoverage& operator=(ShardCoverage&&) = default;

  const RouteTablePointer& get_routes() const { return routes_; }
  std::span<const ShardId> get_shards() const { return *shards_; }
  size_t get_open_count() const { return open_count_; }
  std::span<HitList> get_hit_lists() { return hit_lists_; }
  ShardSearchState& get_state(ShardId shard) { return states_[to_underlying(shard)]; }

  void record_request(PeerIndex peer, std::span<const ShardId> shards);
  // Each of these two ends a request, and watches its open shards that are in no other.
  void record_reply(PeerIndex peer, std::span<const ShardId> shards, HitList hits,
                    std::span<const ShardExclusion> refusals);
  void record_failure(PeerIndex peer, std::span<const ShardId> shards, ErrorCode code);

  // Marks an open shard as needing a further request.
  void watch_shard(ShardId shard);
  // For a shard that is in none of the first requests. It is never requested from skipped_replicas.
  void defer_shard(ShardId shard, ReplicaMask skipped_replicas, proto::ExclusionReason reason);
  // Returns the open shards that have been watched.
  std::span<const ShardId> list_watched_shards();
  // A reply that still arrives for the shard counts.
  void close_shard(ShardId shard);

 private:
  void record_refusal(PeerIndex peer, ShardExclusion refusal);
  bool try_accept_list(std::span<const ShardId> shards, HitList hits);
  void end_request(std::span<const ShardId> shards);
  ReplicaMask get_replica_bit(PeerIndex peer, ShardId shard) const;

  RouteTablePointer routes_;
  ShardList shards_;
  size_t open_count_;
  std::vector<ShardSearchState> states_;  // By shard number.
  std::vector<ShardId> watched_shards_;
  std::vector<HitList> hit_lists_;
  std::vector<size_t> served_counts_;  // The number of shards of each list.
};

}  // namespace driftless
