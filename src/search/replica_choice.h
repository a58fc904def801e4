// Chooses the peers that scans go to, from their observed latency and refusals.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <span>
#include <vector>

#include "search/aggregation_tier.h"
#include "search/load_model.h"

namespace driftless {

struct ShardCandidates {
  ShardId shard{};
  ReplicaMask replicas = 0;  // Not empty.
};

struct NodeAssignment {
  uint32_t node = 0;
  std::vector<ShardId> shards;
  Duration expected_latency{};
};

class ReplicaChooser {
 public:
  explicit ReplicaChooser(const SearchOptions& options)
      : objective_(options.objective),
        fixed_choice_(options.replica_choice),
        turn_clock_(options.get_turn_duration()) {}

  // A node has answered a query for shard_count shards, of which the largest had shard_row_count rows.
  void record_reply(TimePoint now, Duration latency, size_t shard_count, size_t shard_row_count);
  // duration excludes the time between the peer's receipt and its reply.
  void record_round_trip(Duration duration);
  // Whether a fetch takes less time than replies with texts that lose the merge.
  bool is_fetch_preferred() const { return is_fetch_preferred_; }
  ReplicaChoice get_choice(const RouteTable& routes) const;
  // Assigns each shard to the candidate that is expected to answer query_count queries first, or
  // to the aggregator whose turn it is.
  std::vector<NodeAssignment> assign_shards(TimePoint now, const RouteTable& routes,
                                            std::vector<ShardCandidates> shards, size_t query_count);
  // Adds the node to the probe targets if it is suspected, and due. Each candidate of a shard is checked so.
  void schedule_probe(TimePoint now, const NodeRoute& node);
  std::vector<NodeRoute> take_probe_targets() { return std::exchange(probe_targets_, {}); }

  TurnClock& get_turn_clock() { return turn_clock_; }
  // The reference stays valid.
  PeerLoad& get_load(const NodeRoute& node);
  // For one latency objective, the shard's other replicas are preferred.
  void record_refusal(TimePoint now, ShardId shard, const NodeRoute& node);
  ReplicaMask get_refusing_replicas(TimePoint now, const RouteTable& routes, ShardId shard);
  // Returns the replicas whose node passes `predicate`, such as PeerLoad::is_down.
  ReplicaMask find_replicas(TimePoint now, const RouteTable& routes, ShardId shard,
                            bool (PeerLoad::*predicate)(TimePoint) const);
  bool is_majority_down(TimePoint now, const RouteTable& routes, ShardId shard);

 private:
  struct Interval {
    TimePoint start_time;
    size_t reply_count = 0;
    Duration total_latency{};
    size_t max_shard_row_count = 0;
    size_t max_scanned_row_count = 0;
    Duration min_round_trip = Duration::max();
  };

  const LatencyObjective objective_;
  const std::optional<ReplicaChoice> fixed_choice_;
  bool spreads_large_shards_ = false;
  bool spreads_small_shards_ = false;
  bool is_fetch_preferred_ = false;
  MovingAverage round_trip_seconds_;
  Interval interval_;
  TurnClock turn_clock_;
  absl::node_hash_map<std::string, PeerLoad> loads_;  // By name.
  // By shard and node name.
  absl::flat_hash_map<ShardId, absl::flat_hash_map<std::string, TimePoint>> refusal_times_;
  std::vector<NodeRoute> probe_targets_;
};

}  // namespace driftless
