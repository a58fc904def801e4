#include "search/replica_choice.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>

namespace driftless {
namespace {

// An aggregator loses its turn, and under kSpread a primary its shard, only to a peer that is this many times
// faster. Gateways that choose differently multiply the batches on the nodes.
constexpr double kMinSpeedup = 1.5;

// Spreading saves a node two of three passes, but triples the messages and adds work per query. So it is
// faster only for large shards, and only while the nodes are not close to saturation.
constexpr size_t kMinSpreadRowCount = 2'000'000;
constexpr size_t kMaxSpreadNodeCount = 16;  // For each gateway that shares the messages.
constexpr double kSpreadSpeedup = 1.5;
// Small shards gain too if a node has many rows in all, but only while messages are quick. Those slow down as
// soon as the machines lack processor time.
constexpr size_t kMinSpreadNodeRowCount = 300'000;
constexpr size_t kSpreadNodeCount = 3;
constexpr double kMaxSpreadRoundTripSeconds = 1.5e-3;
constexpr double kRoundTripWeight = 1.0 / 256;

// Texts are a large part of the work only on small shards. Below this round trip, fetching just the winners
// pays.
constexpr std::chrono::microseconds kFastRoundTrip{500};

using NodeSet = absl::InlinedVector<uint32_t, 8>;

// Shards that go to the same node.
struct ShardGroup {
  NodeSet nodes;
  std::optional<uint32_t> preferred_node;
  std::vector<ShardId> shards;
};

// Returns the groups of shards with equal candidates. Those with the least choice come first.
std::vector<ShardGroup> group_shards(const RouteTable& routes, std::span<const ShardCandidates> shards,
                                     bool prefers_primary) {
  std::vector<ShardGroup> groups;
  absl::flat_hash_map<std::pair<NodeSet, std::optional<uint32_t>>, size_t> group_indexes;
  for (const auto& [shard, replicas] : shards) {
    const ShardRoute& route = routes.get_route(shard);
    ShardGroup group{.preferred_node = prefers_primary ? route.primary_node : std::nullopt};
    for (size_t index = 0; index < route.replica_nodes.size(); ++index) {
      if ((replicas >> index & 1) != 0) {
        group.nodes.push_back(route.replica_nodes[index]);
      }
    }
    std::ranges::sort(group.nodes);
    const auto [entry, is_new] =
        group_indexes.try_emplace({group.nodes, group.preferred_node}, groups.size());
    if (is_new) {
      groups.push_back(std::move(group));
    }
    groups[entry->second].shards.push_back(shard);
  }
  std::ranges::stable_sort(groups, {}, [](const ShardGroup& group) { return group.nodes.size(); });
  return groups;
}

// Both return an index into latencies, which has the estimate for each of a group's nodes.

size_t select_node(const ShardGroup& group, std::span<const Duration> latencies) {
  const size_t fastest = std::ranges::min_element(latencies) - latencies.begin();
  const size_t preferred =
      std::find(group.nodes.begin(), group.nodes.end(), group.preferred_node) - group.nodes.begin();
  return preferred < latencies.size() && latencies[preferred] <= kMinSpeedup * latencies[fastest] ? preferred
                                                                                                  : fastest;
}

size_t select_aggregator(std::span<const Duration> latencies, uint64_t turn,
                         const LatencyObjective& objective) {
  const auto max_latency =
      kMinSpeedup * std::max(std::ranges::min(latencies), objective.get_silence_timeout());
  while (latencies[turn % latencies.size()] > max_latency) {
    ++turn;
  }
  return turn % latencies.size();
}

}  // namespace

void ReplicaChooser::record_round_trip(Duration duration) {
  interval_.min_round_trip = std::min(interval_.min_round_trip, duration);
  round_trip_seconds_.add_sample(std::chrono::duration<double>(duration).count(), kRoundTripWeight);
  spreads_small_shards_ &= round_trip_seconds_.get_value() < kSpreadSpeedup * kMaxSpreadRoundTripSeconds;
}

void ReplicaChooser::record_reply(TimePoint now, Duration latency, size_t shard_count,
                                  size_t shard_row_count) {
  interval_.max_scanned_row_count = std::max(interval_.max_scanned_row_count, shard_count * shard_row_count);
  ++interval_.reply_count;
  interval_.total_latency += std::min(latency, objective_.latency);
  interval_.max_shard_row_count = std::max(interval_.max_shard_row_count, shard_row_count);
  if (now - interval_.start_time >= objective_.get_recovery_interval()) {
    const Interval interval = std::exchange(interval_, {.start_time = now});
    const bool has_large_shards = interval.max_shard_row_count >= kMinSpreadRowCount;
    is_fetch_preferred_ = !has_large_shards && interval.min_round_trip < kFastRoundTrip;
    const bool is_spread = spreads_large_shards_ || spreads_small_shards_;
    const bool has_slack = interval.total_latency / interval.reply_count * (is_spread ? kSpreadSpeedup : 1) <
                           objective_.get_saturated_scan_latency();
    spreads_large_shards_ = has_slack && has_large_shards;
    spreads_small_shards_ =
        has_slack &&
        interval.max_scanned_row_count * (is_spread ? kSpreadNodeCount : 1) >= kMinSpreadNodeRowCount &&
        (spreads_small_shards_ || round_trip_seconds_.get_value() < kMaxSpreadRoundTripSeconds);
  }
}

ReplicaChoice ReplicaChooser::get_choice(const RouteTable& routes) const {
  const size_t gateway_count = routes.aggregation_tier ? routes.aggregation_tier->aggregator_count : 1;
  const bool should_spread = (spreads_large_shards_ || spreads_small_shards_) &&
                             routes.nodes.size() <= kMaxSpreadNodeCount * gateway_count;
  return fixed_choice_.value_or(should_spread ? ReplicaChoice::kSpread : ReplicaChoice::kFewestNodes);
}

std::vector<NodeAssignment> ReplicaChooser::assign_shards(TimePoint now, const RouteTable& routes,
                                                          std::vector<ShardCandidates> shards,
                                                          size_t query_count) {
  for (auto& [shard, replicas] : shards) {
    const ReplicaMask accepting_replicas = replicas & ~get_refusing_replicas(now, routes, shard);
    replicas = accepting_replicas != 0 ? accepting_replicas : replicas;
  }
  std::map<uint32_t, NodeAssignment> assignments;
  std::vector<Duration> latencies;
  for (const ShardGroup& group : group_shards(routes, shards, get_choice(routes) == ReplicaChoice::kSpread)) {
    latencies.clear();
    double usual_unit_count = 0;
    for (const uint32_t node : group.nodes) {
      usual_unit_count = std::max(usual_unit_count, get_load(routes.nodes[node]).get_usual_unit_count());
    }
    for (const uint32_t node : group.nodes) {
      const PeerLoad& load = get_load(routes.nodes[node]);
      const auto entry = assignments.find(node);
      const size_t shard_count =
          group.shards.size() + (entry == assignments.end() ? 0 : entry->second.shards.size());
      // An aggregator's latency is mostly that of its nodes, whatever this gateway sends it.
      latencies.push_back(routes.is_aggregation_tier
                              ? load.get_latency(now)
                              : load.estimate_latency(now, shard_count * query_count, usual_unit_count));
      schedule_probe(now, routes.nodes[node]);
    }
    const size_t index = routes.is_aggregation_tier
                             ? select_aggregator(latencies, turn_clock_.get_turn(now, routes), objective_)
                             : select_node(group, latencies);
    NodeAssignment& assignment = assignments[group.nodes[index]];
    assignment.node = group.nodes[index];
    assignment.expected_latency = latencies[index];
    assignment.shards.insert(assignment.shards.end(), group.shards.begin(), group.shards.end());
  }
  std::vector<NodeAssignment> result;
  result.reserve(assignments.size());
  for (auto& [node, assignment] : assignments) {
    result.push_back(std::move(assignment));
  }
  return result;
}

void ReplicaChooser::schedule_probe(TimePoint now, const NodeRoute& node) {
  if (get_load(node).try_start_probe(now)) {
    probe_targets_.push_back(node);
  }
}

PeerLoad& ReplicaChooser::get_load(const NodeRoute& node) {
  return loads_.try_emplace(node.name, objective_).first->second;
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
                 [&](const auto& refusal) { return now - refusal.second >= objective_.latency; });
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

ReplicaMask ReplicaChooser::find_replicas(TimePoint now, const RouteTable& routes, ShardId shard,
                                          bool (PeerLoad::*predicate)(TimePoint) const) {
  const ShardRoute& route = routes.get_route(shard);
  ReplicaMask replicas = 0;
  for (const uint32_t node : route.replica_nodes) {
    replicas |= (get_load(routes.nodes[node]).*predicate)(now) ? route.get_replica_bit(node) : 0;
    schedule_probe(now, routes.nodes[node]);
  }
  return replicas;
}

bool ReplicaChooser::is_majority_down(TimePoint now, const RouteTable& routes, ShardId shard) {
  return !routes.get_route(shard).has_majority_without(find_replicas(now, routes, shard, &PeerLoad::is_down));
}

}  // namespace driftless
