// Chooses the peers that requests go to, from their observed latency and refusals.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <span>
#include <vector>

#include "search/peer_load.h"
#include "search/route_table.h"

namespace driftless {

struct ShardCandidates {
  ShardSetId set{};
  ReplicaMask replicas = 0;  // Not empty.
};

struct NodeAssignment {
  uint32_t node = 0;
  ShardSetList sets;
};

class ReplicaChooser {
 public:
  explicit ReplicaChooser(LatencyObjective objective) : objective_(objective) {}

  // Shards go to the node that is expected to answer first. The result is ordered by node.
  std::vector<NodeAssignment> assign_shards(TimePoint now, const RouteTable& routes,
                                            std::span<const ShardCandidates> sets, size_t query_count);
  // Returns the least latency that is expected of these replicas, for unit_count queries times shards.
  Duration estimate_latency(TimePoint now, const RouteTable& routes, ShardCandidates candidates,
                            size_t unit_count);

  // The references stay valid.
  PeerLoad& get_load(const NodeRoute& peer);
  PeerLoad& get_load(const RouteTable& routes, uint32_t node);
  // See PeerLoad::record_own_stall.
  void record_own_stall(TimePoint now, Duration duration);
  // Adds the peer to the ping targets if it is suspected, and due. Each candidate is checked so.
  void schedule_ping(TimePoint now, const NodeRoute& peer, PeerLoad& load);
  std::vector<NodeRoute> take_ping_targets() { return std::exchange(ping_targets_, {}); }
  // Returns the replicas whose node passes `predicate`, such as PeerLoad::is_down.
  ReplicaMask find_replicas(TimePoint now, const RouteTable& routes, ShardSetId set,
                            bool (PeerLoad::*predicate)(TimePoint) const);
  // An old failure of a node suffices if the controller, too, reports that the shard cannot answer.
  ReplicaMask find_down_replicas(TimePoint now, const RouteTable& routes, ShardSetId set);

  // For the stall timeout, the other replicas of the shard's group are preferred. The refusal of a shard that
  // the controller reports as unverified counts three times as long.
  void record_refusal(TimePoint now, const RouteTable& routes, ShardId shard, uint32_t node);
  ReplicaMask get_refusing_replicas(TimePoint now, const RouteTable& routes, ShardSetId set);
  // Returns the replicas whose refusal will expire soon, each once. If one search asks them now, the others
  // need not wait for them then.
  ReplicaMask take_expiring_refusals(TimePoint now, const RouteTable& routes, ShardSetId set);

 private:
  struct Refusal {
    const PeerLoad* node = nullptr;
    ShardId shard{};
    TimePoint time;
    bool is_being_renewed = false;
  };
  struct TableLoads {
    uint64_t serial_number = 0;
    std::vector<PeerLoad*> loads;  // By node index.
  };

  ShardCandidates prefer_accepting_replicas(TimePoint now, const RouteTable& routes,
                                            ShardCandidates candidates);
  // Drops the group's expired refusals, and returns the others.
  std::span<Refusal> find_refusals(TimePoint now, const RouteTable& routes, ShardSetId group);
  PeerLoad& check_node(TimePoint now, const RouteTable& routes, uint32_t node);

  const LatencyObjective objective_;
  absl::node_hash_map<std::string, PeerLoad> loads_;  // By name.
  std::deque<TableLoads> table_loads_;                // Of the last few route tables.
  // By the first shard of the group, with at most one element for each node.
  absl::flat_hash_map<ShardId, std::vector<Refusal>> refusals_;
  std::vector<NodeRoute> ping_targets_;
};

}  // namespace driftless
