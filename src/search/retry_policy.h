// Decides what happens to a shard whose request is slow, refused or lost: a hedge, a retry, its exclusion
// from the answer, or the refusal of the search. Scans and fetches both follow these rules.
#pragma once

#include "common/concurrency/token_bucket.h"
#include "search/replica_choice.h"
#include "search/round.h"

namespace driftless {

// One round's part of a call that has not been answered.
struct OpenRequest {
  const PeerLoad& load;
  TimePoint send_time;
  std::span<const ShardSetId> sets;
  size_t query_count = 0;  // Of the call.
  bool is_hedged = false;
};

class RetryPolicy {
 public:
  RetryPolicy(const SearchOptions& options, ReplicaChooser& chooser);

  void record_search();
  // Time refills the budget's lower half, so that a few searches can always fail over.
  void record_check();

  // No younger request is hedged.
  Duration get_min_hedge_delay() const { return 2 * objective_.get_check_interval(); }
  // Returns the request's shards that another peer should be asked for too.
  ShardSetList select_hedged_sets(TimePoint now, Round& round, const OpenRequest& request);
  // Returns the watched shards to request now. It may close others, or fail the round.
  std::vector<ShardCandidates> select_requests(TimePoint now, Round& round);
  // Lists the shards that no reply has served in round.exclusions, or fails the round if one may be healthy.
  void exclude_unserved_shards(TimePoint now, Round& round);
  // Returns node_time without the wait for a returning shard. That wait is the search's choice, so it must
  // not make admission control refuse others.
  static Duration limit_node_time(const Round& round, std::span<const ShardSetId> sets, Duration node_time);

 private:
  bool is_straggler(TimePoint now, const Round& round, const OpenRequest& request) const;
  // Returns the latency that is expected of the shard's next replica, or zero if that does not matter.
  Duration estimate_alternative(TimePoint now, Round& round, const OpenRequest& request, ShardSetId set);
  bool should_stop_waiting(TimePoint now, Round& round, ShardSetId set);
  bool is_returning_shard_late(TimePoint now, const Round& round, ShardSetId set);
  bool lacks_healthy_majority(TimePoint now, Round& round, ShardSetId set);

  const LatencyObjective objective_;
  const double budget_ratio_;
  ReplicaChooser& chooser_;
  // Limits hedges and retries to a fraction of the work, so that they cannot cause or prolong an overload. A
  // token is the work of one round.
  TokenBucket budget_;
  TokenBucket urgent_budget_;  // For the hedges of searches that have used half of their time.
};

}  // namespace driftless
