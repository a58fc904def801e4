// Chooses the peers that requests go to, from their observed latency and refusals.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <span>
#include <vector>

#include "search/peer_load.h"
#include "search/route_table.h"

namespace driftless {

struct ShardCandidates {
  ShardId shard{};
  ReplicaMask replicas = 0;  // Not empty.
};

struct NodeAssignment {
  uint32_t node = 0;
  std::vector<ShardId> shards;
};

class ReplicaChooser {
 public:
  explicit ReplicaChooser(LatencyObjective objective) : objective_(objective) {}

  // Shards go to the node that is expected to answer first. An aggregator does not see the batches of the
  // others, so all rotate through the replicas by time_slot instead. The result is ordered by node.
  std::vector<NodeAssignment> assign_shards(TimePoint now, const RouteTable& routes,
                                            std::vector<ShardCandidates> shards, size_t query_count,
                                            std::optional<uint64_t> time_slot = {});
  // Returns the aggregator of a time slot, or null if none of the slice's is working.
  const NodeRoute* select_aggregator(TimePoint now, const SliceRoute& slice, uint64_t time_slot);
  // Returns the least latency that is expected of these replicas, for unit_count queries times shards.
  Duration estimate_latency(TimePoint now, const RouteTable& routes, ShardCandidates candidates,
                            size_t unit_count);

  // The reference stays valid.
  PeerLoad& get_load(const NodeRoute& peer);
  // See PeerLoad::record_own_stall.
  void record_own_stall(TimePoint now, Duration duration);
  // Adds the peer to the ping targets if it is suspected, and due. Each candidate is checked so.
  void schedule_ping(TimePoint now, const NodeRoute& peer, PeerLoad& load);
  std::vector<NodeRoute> take_ping_targets() { return std::exchange(ping_targets_, {}); }
  // Returns the replicas whose node passes `predicate`, such as PeerLoad::is_down.
  ReplicaMask find_replicas(TimePoint now, const RouteTable& routes, ShardId shard,
                            bool (PeerLoad::*predicate)(TimePoint) const);
  // An old failure of a node suffices if the controller, too, reports that the shard cannot answer.
  ReplicaMask find_down_replicas(TimePoint now, const RouteTable& routes, ShardId shard);

  // For the stall timeout, the shard's other replicas are preferred.
  void record_refusal(TimePoint now, ShardId shard, const NodeRoute& node);
  ReplicaMask get_refusing_replicas(TimePoint now, const RouteTable& routes, ShardId shard);

 private:
  ShardCandidates prefer_accepting_replicas(TimePoint now, const RouteTable& routes,
                                            ShardCandidates candidates);
  PeerLoad& check_peer(TimePoint now, const NodeRoute& peer);

  const LatencyObjective objective_;
  absl::node_hash_map<std::string, PeerLoad> loads_;  // By name.
  // By shard and node name.
  absl::flat_hash_map<ShardId, absl::flat_hash_map<std::string, TimePoint>> refusal_times_;
  std::vector<NodeRoute> ping_targets_;
};

}  // namespace driftless
