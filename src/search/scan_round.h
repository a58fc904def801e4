// Tracks which shards have answered one search, and which replicas are left for the others.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "search/merge.h"
#include "search/replica_choice.h"

namespace driftless {

// The first requests of a round cover disjoint shards, and need no recording. A shard gets a state of its own
// only when it is hedged or refused, so an ordinary reply takes constant time.
// Invariant: the hit lists cover disjoint shards.
class ScanRound {
 public:
  // The job's routes must outlive the round.
  ScanRound(const SearchJob& job, size_t shard_count)
      : routes_(&job.get_scan_routes()),
        node_routes_(job.routes.get()),
        shard_count_(shard_count),
        open_count_(shard_count) {}

  // For a shard that is in none of the first requests. It is never requested from skipped_replicas.
  void defer_shard(ShardId shard, ReplicaMask skipped_replicas, proto::ExclusionReason reason);
  // Gives the shards of an open request a state, before they are requested again or abandoned.
  void track_request(uint32_t node, std::span<const ShardId> shards);
  // Records a request other than the first ones.
  void record_request(uint32_t node, std::span<const ShardId> shards);
  // Ends a request. Returns its shards that are still open.
  std::vector<ShardId> record_reply(uint32_t node, std::span<const ShardId> shards, HitList list,
                                    std::span<const ShardExclusion> refusals);
  std::vector<ShardId> record_failure(uint32_t node, std::span<const ShardId> shards, ErrorCode code);

  // These seven need a shard with a state.
  // Whether the shard is open, and in no open request.
  bool is_unrequested(ShardId shard) const;
  // Returns the replicas to ask next, or none if the shard is closed.
  ReplicaMask get_candidates(ShardId shard) const;
  proto::ExclusionReason get_reason(ShardId shard) const { return states_.at(shard).reason; }
  // Makes the replicas that could not fence candidates again. Returns false if there are none.
  bool reset_transient_refusals(ShardId shard);
  // Whether each replica outside down_replicas was skipped, or has refused for its state.
  bool have_others_refused(ShardId shard, ReplicaMask down_replicas) const;
  // Whether there is evidence that the shard has no healthy majority. Lateness is none.
  bool may_exclude(ShardId shard, ReplicaMask down_replicas) const;
  // A reply that still arrives for the shard counts.
  void close_shard(ShardId shard);

  size_t get_shard_count() const { return shard_count_; }
  size_t get_open_count() const { return open_count_; }
  std::span<HitList> get_hit_lists() { return hit_lists_; }
  // Returns the shards with a state that no reply has served, in order.
  std::vector<ShardExclusion> list_exclusions() const;

 private:
  struct ShardState {
    ReplicaMask tried_replicas = 0;
    ReplicaMask final_refusals = 0;
    ReplicaMask transient_refusals = 0;
    ReplicaMask unhealthy_replicas = 0;  // Skipped, or refused or failed for another reason than load.
    uint32_t request_count = 0;
    proto::ExclusionReason reason = proto::EXCLUSION_UNREACHABLE;
    bool is_open = true;               // Neither served nor excluded.
    std::optional<size_t> list_index;  // Of the hit list that serves it.
  };

  bool try_accept_list(std::span<const ShardId> shards, HitList list);
  std::vector<ShardId> end_request(std::span<const ShardId> shards);

  const RouteTable* routes_;  // Of the peers that scan.
  const RouteTable* node_routes_;
  size_t shard_count_;
  size_t open_count_;
  std::map<ShardId, ShardState> states_;
  std::vector<HitList> hit_lists_;
  std::map<size_t, size_t> served_counts_;  // The number of shards of each list that a state refers to.
};

}  // namespace driftless
