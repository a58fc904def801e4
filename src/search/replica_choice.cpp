#include "search/replica_choice.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>

namespace driftless {
namespace {

// A preferred peer is passed over only if another is this many times faster. Gateways that choose different
// aggregators multiply the batches on the nodes, so their ratio is higher.
constexpr double kMaxNodeSlowdown = 1.5;
constexpr double kMaxAggregatorSlowdown = 2;

using NodeSet = absl::InlinedVector<uint32_t, 8>;
using LoadList = absl::InlinedVector<const PeerLoad*, 8>;

// Shards that go to the same node.
struct ShardGroup {
  NodeSet nodes;
  std::vector<ShardId> shards;
};

NodeSet list_nodes(const RouteTable& routes, ShardCandidates candidates) {
  const std::vector<uint32_t>& replica_nodes = routes.get_route(candidates.shard).replica_nodes;
  NodeSet nodes;
  for (size_t index = 0; index < replica_nodes.size(); ++index) {
    if ((candidates.replicas >> index & 1) != 0) {
      nodes.push_back(replica_nodes[index]);
    }
  }
  std::ranges::sort(nodes);
  return nodes;
}

// Returns the groups of shards with equal candidates. Those with the least choice come first.
std::vector<ShardGroup> group_shards(const RouteTable& routes, std::span<const ShardCandidates> shards) {
  std::vector<ShardGroup> groups;
  absl::flat_hash_map<NodeSet, size_t> group_indexes;
  for (const ShardCandidates& candidates : shards) {
    const auto [entry, is_new] = group_indexes.try_emplace(list_nodes(routes, candidates), groups.size());
    if (is_new) {
      groups.push_back({entry->first});
    }
    groups[entry->second].shards.push_back(candidates.shard);
  }
  std::ranges::stable_sort(groups, {}, [](const ShardGroup& group) { return group.nodes.size(); });
  return groups;
}

// Returns the index of the peer that the rotation has reached. The slots of a slow one go to the others
// evenly.
size_t select_by_rotation(TimePoint now, const LoadList& loads, uint64_t time_slot, double max_slowdown) {
  Duration best_latency = Duration::max();
  for (const PeerLoad* load : loads) {
    if (load->get_mean_latency() != Duration::zero()) {
      best_latency = std::min(best_latency, std::max(load->get_mean_latency(), load->get_latency(now)));
    }
  }
  const auto is_fast = [&](size_t index) {
    return loads[index]->get_latency(now) / max_slowdown <= best_latency;
  };
  const size_t count = loads.size();
  size_t index = time_slot % count;
  for (size_t step = 0; !is_fast(index) && step + 1 < count; ++step) {
    index = (time_slot + 1 + (time_slot / count + step) % (count - 1)) % count;
  }
  return index;
}

// Peers that are compared need the same reference load.
double find_usual_unit_count(const LoadList& loads) {
  double unit_count = 0;
  for (const PeerLoad* load : loads) {
    unit_count = std::max(unit_count, load->get_usual_unit_count());
  }
  return unit_count;
}

}  // namespace

std::vector<NodeAssignment> ReplicaChooser::assign_shards(TimePoint now, const RouteTable& routes,
                                                          std::vector<ShardCandidates> shards,
                                                          size_t query_count,
                                                          std::optional<uint64_t> time_slot) {
  for (ShardCandidates& candidates : shards) {
    candidates = prefer_accepting_replicas(now, routes, candidates);
  }
  std::map<uint32_t, std::vector<ShardId>> assigned_shards;
  const auto select_by_latency = [&](const ShardGroup& group, const LoadList& loads) {
    const double usual_unit_count = find_usual_unit_count(loads);
    absl::InlinedVector<Duration, 8> latencies;
    for (const uint32_t node : group.nodes) {
      const auto entry = assigned_shards.find(node);
      const size_t shard_count =
          group.shards.size() + (entry == assigned_shards.end() ? 0 : entry->second.size());
      latencies.push_back(
          loads[latencies.size()]->estimate_latency(now, shard_count * query_count, usual_unit_count));
    }
    return static_cast<size_t>(std::ranges::min_element(latencies) - latencies.begin());
  };
  for (const ShardGroup& group : group_shards(routes, shards)) {
    LoadList loads;
    for (const uint32_t node : group.nodes) {
      loads.push_back(&check_peer(now, routes.nodes[node]));
    }
    const size_t index = time_slot ? select_by_rotation(now, loads, *time_slot, kMaxNodeSlowdown)
                                   : select_by_latency(group, loads);
    std::vector<ShardId>& node_shards = assigned_shards[group.nodes[index]];
    node_shards.insert(node_shards.end(), group.shards.begin(), group.shards.end());
  }
  std::vector<NodeAssignment> assignments;
  assignments.reserve(assigned_shards.size());
  for (auto& [node, node_shards] : assigned_shards) {
    assignments.push_back({node, std::move(node_shards)});
  }
  return assignments;
}

const NodeRoute* ReplicaChooser::select_aggregator(TimePoint now, const SliceRoute& slice,
                                                   uint64_t time_slot) {
  absl::InlinedVector<const NodeRoute*, 8> peers;
  LoadList loads;
  for (const NodeRoute& peer : slice.aggregators) {
    if (const PeerLoad& load = check_peer(now, peer);
        !load.has_missed_ping(now) && !load.is_stalled(now) && !load.is_suspended(now)) {
      peers.push_back(&peer);
      loads.push_back(&load);
    }
  }
  if (peers.empty()) {
    return nullptr;
  }
  return peers[select_by_rotation(now, loads, time_slot, kMaxAggregatorSlowdown)];
}

Duration ReplicaChooser::estimate_latency(TimePoint now, const RouteTable& routes, ShardCandidates candidates,
                                          size_t unit_count) {
  LoadList loads;
  for (const uint32_t node : list_nodes(routes, prefer_accepting_replicas(now, routes, candidates))) {
    loads.push_back(&get_load(routes.nodes[node]));
  }
  Duration latency = Duration::max();
  for (const PeerLoad* load : loads) {
    latency = std::min(latency, load->estimate_latency(now, unit_count, find_usual_unit_count(loads)));
  }
  return latency;
}

ShardCandidates ReplicaChooser::prefer_accepting_replicas(TimePoint now, const RouteTable& routes,
                                                          ShardCandidates candidates) {
  const ReplicaMask accepting_replicas =
      candidates.replicas & ~get_refusing_replicas(now, routes, candidates.shard);
  return {candidates.shard, accepting_replicas != 0 ? accepting_replicas : candidates.replicas};
}

PeerLoad& ReplicaChooser::get_load(const NodeRoute& peer) {
  return loads_.try_emplace(peer.name, objective_).first->second;
}

void ReplicaChooser::record_own_stall(TimePoint now, Duration duration) {
  for (auto& [name, load] : loads_) {
    load.record_own_stall(now, duration);
  }
}

void ReplicaChooser::schedule_ping(TimePoint now, const NodeRoute& peer, PeerLoad& load) {
  if (load.try_start_ping(now)) {
    ping_targets_.push_back(peer);
  }
}

PeerLoad& ReplicaChooser::check_peer(TimePoint now, const NodeRoute& peer) {
  PeerLoad& load = get_load(peer);
  schedule_ping(now, peer, load);
  return load;
}

ReplicaMask ReplicaChooser::find_replicas(TimePoint now, const RouteTable& routes, ShardId shard,
                                          bool (PeerLoad::*predicate)(TimePoint) const) {
  const ShardRoute& route = routes.get_route(shard);
  ReplicaMask replicas = 0;
  for (const uint32_t node : route.replica_nodes) {
    replicas |= (check_peer(now, routes.nodes[node]).*predicate)(now) ? route.get_replica_bit(node) : 0;
  }
  return replicas;
}

ReplicaMask ReplicaChooser::find_down_replicas(TimePoint now, const RouteTable& routes, ShardId shard) {
  const bool is_exclusion_expected = routes.get_route(shard).expected_exclusion.has_value();
  return find_replicas(now, routes, shard,
                       is_exclusion_expected ? &PeerLoad::may_be_down : &PeerLoad::is_down);
}

void ReplicaChooser::record_refusal(TimePoint now, ShardId shard, const NodeRoute& node) {
  refusal_times_[shard][node.name] = now;
}

ReplicaMask ReplicaChooser::get_refusing_replicas(TimePoint now, const RouteTable& routes, ShardId shard) {
  const auto entry = refusal_times_.empty() ? refusal_times_.end() : refusal_times_.find(shard);
  if (entry == refusal_times_.end()) {
    return 0;
  }
  absl::erase_if(entry->second,
                 [&](const auto& refusal) { return now - refusal.second >= objective_.get_stall_timeout(); });
  const ShardRoute& route = routes.get_route(shard);
  ReplicaMask replicas = 0;
  for (const uint32_t node : route.replica_nodes) {
    replicas |= entry->second.contains(routes.nodes[node].name) ? route.get_replica_bit(node) : 0;
  }
  if (entry->second.empty()) {
    refusal_times_.erase(entry);
  }
  return replicas;
}

}  // namespace driftless
