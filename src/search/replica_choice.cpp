#include "search/replica_choice.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>

namespace driftless {
namespace {

constexpr size_t kMaxCachedTableCount = 8;
constexpr int kConfirmedRefusalFactor = 3;
// Shards join a request that has at least this many times as many. They add little to its work, whereas a
// request of their own would cost two messages and visit the same layouts.
constexpr size_t kMinJoinedRequestRatio = 2;

using NodeSet = absl::InlinedVector<uint32_t, 8>;
using LoadList = absl::InlinedVector<const PeerLoad*, 8>;

// Shards that go to the same node.
struct CandidateGroup {
  NodeSet nodes;
  ShardSetList sets;
  size_t shard_count = 0;
};

NodeSet list_nodes(const RouteTable& routes, ShardCandidates candidates) {
  const std::vector<uint32_t>& replica_nodes = routes.get_route(candidates.set).replica_nodes;
  NodeSet nodes;
  for (size_t index = 0; index < replica_nodes.size(); ++index) {
    if ((candidates.replicas >> index & 1) != 0) {
      nodes.push_back(replica_nodes[index]);
    }
  }
  return nodes;
}

// Returns the groups of sets with equal candidates. Those without a choice come first, and then the
// largest.
std::vector<CandidateGroup> group_sets(const RouteTable& routes, std::span<const ShardCandidates> sets) {
  std::vector<CandidateGroup> groups;
  absl::flat_hash_map<NodeSet, size_t> group_indexes(sets.size());
  for (const ShardCandidates& candidates : sets) {
    const auto [entry, is_new] = group_indexes.try_emplace(list_nodes(routes, candidates), groups.size());
    if (is_new) {
      groups.push_back({entry->first});
    }
    groups[entry->second].sets.push_back(candidates.set);
    groups[entry->second].shard_count += routes.get_shards(candidates.set).size();
  }
  std::ranges::stable_sort(groups, std::greater(), [](const CandidateGroup& group) {
    return std::pair(group.nodes.size() == 1, group.shard_count);
  });
  return groups;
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
                                                          std::span<const ShardCandidates> sets,
                                                          size_t query_count) {
  std::vector<ShardCandidates> preferred_sets;
  preferred_sets.reserve(sets.size());
  for (const ShardCandidates& candidates : sets) {
    preferred_sets.push_back(prefer_accepting_replicas(now, routes, candidates));
  }
  std::map<uint32_t, ShardSetList> assigned_sets;
  const auto select_node = [&](const CandidateGroup& group, const LoadList& loads) {
    const double usual_unit_count = find_usual_unit_count(loads);
    absl::InlinedVector<Duration, 8> latencies;
    for (const uint32_t node : group.nodes) {
      const auto entry = assigned_sets.find(node);
      const size_t assigned_count = entry == assigned_sets.end() ? 0 : routes.count_shards(entry->second);
      if (assigned_count >= kMinJoinedRequestRatio * group.shard_count) {
        return latencies.size();
      }
      latencies.push_back(loads[latencies.size()]->estimate_latency(
          now, (group.shard_count + assigned_count) * query_count, usual_unit_count));
    }
    return static_cast<size_t>(std::ranges::min_element(latencies) - latencies.begin());
  };
  for (const CandidateGroup& group : group_sets(routes, preferred_sets)) {
    LoadList loads;
    for (const uint32_t node : group.nodes) {
      loads.push_back(&check_node(now, routes, node));
    }
    const size_t index = select_node(group, loads);
    ShardSetList& node_sets = assigned_sets[group.nodes[index]];
    node_sets.insert(node_sets.end(), group.sets.begin(), group.sets.end());
  }
  std::vector<NodeAssignment> assignments;
  assignments.reserve(assigned_sets.size());
  for (auto& [node, node_sets] : assigned_sets) {
    assignments.push_back({node, std::move(node_sets)});
  }
  return assignments;
}

Duration ReplicaChooser::estimate_latency(TimePoint now, const RouteTable& routes, ShardCandidates candidates,
                                          size_t unit_count) {
  LoadList loads;
  for (const uint32_t node : list_nodes(routes, prefer_accepting_replicas(now, routes, candidates))) {
    loads.push_back(&get_load(routes, node));
  }
  Duration latency = Duration::max();
  for (const PeerLoad* load : loads) {
    latency = std::min(latency, load->estimate_latency(now, unit_count, find_usual_unit_count(loads)));
  }
  return latency;
}

ShardCandidates ReplicaChooser::prefer_accepting_replicas(TimePoint now, const RouteTable& routes,
                                                          ShardCandidates candidates) {
  const ReplicaMask refusing_replicas = get_refusing_replicas(now, routes, candidates.set);
  if (refusing_replicas == 0) {
    return candidates;
  }
  // A lost node refuses nothing.
  const ReplicaMask accepting_replicas = candidates.replicas & ~refusing_replicas &
                                         ~find_replicas(now, routes, candidates.set, &PeerLoad::is_stalled);
  return {candidates.set, accepting_replicas != 0 ? accepting_replicas : candidates.replicas};
}

PeerLoad& ReplicaChooser::get_load(const NodeRoute& peer) {
  return loads_.try_emplace(peer.name, objective_).first->second;
}

PeerLoad& ReplicaChooser::get_load(const RouteTable& routes, uint32_t node) {
  const auto entry = std::ranges::find(table_loads_, routes.serial_number, &TableLoads::serial_number);
  if (entry != table_loads_.end()) {
    return *entry->loads[node];
  }
  table_loads_.resize(std::min(table_loads_.size(), kMaxCachedTableCount - 1));
  TableLoads& table = table_loads_.emplace_front(TableLoads{routes.serial_number});
  for (const NodeRoute& peer : routes.nodes) {
    table.loads.push_back(&get_load(peer));
  }
  return *table.loads[node];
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

PeerLoad& ReplicaChooser::check_node(TimePoint now, const RouteTable& routes, uint32_t node) {
  PeerLoad& load = get_load(routes, node);
  schedule_ping(now, routes.nodes[node], load);
  return load;
}

ReplicaMask ReplicaChooser::find_replicas(TimePoint now, const RouteTable& routes, ShardSetId set,
                                          bool (PeerLoad::*predicate)(TimePoint) const) {
  const ShardRoute& route = routes.get_route(set);
  ReplicaMask replicas = 0;
  for (const uint32_t node : route.replica_nodes) {
    replicas |= (check_node(now, routes, node).*predicate)(now) ? route.get_replica_bit(node) : 0;
  }
  return replicas;
}

ReplicaMask ReplicaChooser::find_down_replicas(TimePoint now, const RouteTable& routes, ShardSetId set) {
  const bool is_exclusion_expected = routes.get_route(set).expected_exclusion.has_value();
  return find_replicas(now, routes, set, is_exclusion_expected ? &PeerLoad::may_be_down : &PeerLoad::is_down);
}

void ReplicaChooser::record_refusal(TimePoint now, const RouteTable& routes, ShardId shard, uint32_t node) {
  const PeerLoad* load = &get_load(routes, node);
  std::vector<Refusal>& refusals = refusals_[routes.get_shards(routes.get_group(shard)).front()];
  std::erase_if(refusals, [&](const Refusal& refusal) { return refusal.node == load; });
  refusals.push_back({load, shard, now});
}

std::span<ReplicaChooser::Refusal> ReplicaChooser::find_refusals(TimePoint now, const RouteTable& routes,
                                                                 ShardSetId group) {
  const std::span<const ShardId> shards = routes.get_shards(group);
  const auto entry = refusals_.empty() ? refusals_.end() : refusals_.find(shards.front());
  if (entry == refusals_.end()) {
    return {};
  }
  const Duration max_age = objective_.get_stall_timeout() *
                           (routes.get_route(group).is_reported_unverified() ? kConfirmedRefusalFactor : 1);
  // The group may have had more shards in an earlier route table.
  std::erase_if(entry->second, [&](const Refusal& refusal) {
    return now - refusal.time >= max_age || !std::ranges::binary_search(shards, refusal.shard);
  });
  if (entry->second.empty()) {
    refusals_.erase(entry);
    return {};
  }
  return entry->second;
}

ReplicaMask ReplicaChooser::get_refusing_replicas(TimePoint now, const RouteTable& routes, ShardSetId set) {
  const ShardRoute& route = routes.get_route(set);
  ReplicaMask replicas = 0;
  for (const Refusal& refusal : find_refusals(now, routes, routes.get_group(set))) {
    for (const uint32_t node : route.replica_nodes) {
      replicas |= refusal.node == &get_load(routes, node) ? route.get_replica_bit(node) : 0;
    }
  }
  return replicas;
}

ReplicaMask ReplicaChooser::take_expiring_refusals(TimePoint now, const RouteTable& routes, ShardSetId set) {
  const ShardRoute& route = routes.get_route(set);
  ReplicaMask replicas = 0;
  for (Refusal& refusal : find_refusals(now, routes, routes.get_group(set))) {
    if (now - refusal.time < objective_.get_stall_timeout() * kConfirmedRefusalFactor - objective_.latency ||
        std::exchange(refusal.is_being_renewed, true)) {
      continue;
    }
    for (const uint32_t node : route.replica_nodes) {
      replicas |= refusal.node == &get_load(routes, node) ? route.get_replica_bit(node) : 0;
    }
  }
  return replicas;
}

}  // namespace driftless
