#include "gateway/replica_choice.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <limits>
#include <map>

namespace driftless {
namespace {

// A node passes shards on while its expected latency exceeds the median of the chosen nodes by this factor.
constexpr double kSlowNodeRatio = 1.2;
// The other replica must be expected to be this many times faster. Under kSpread, a shard that stays on its
// node shares passes with the other batches.
constexpr double kMinSpeedup = 1.2;

// The assignment of one round's shards.
class ReplicaChooser {
 public:
  ReplicaChooser(const Topology& topology, std::span<const uint32_t> candidate_masks,
                 NodeLoad NodeLoads::*load)
      : topology_(topology), candidate_masks_(candidate_masks), load_(load) {}

  // estimate_request_latency gets a node's estimate, and the number of shards that the node would serve.
  void cover_shards(std::span<const uint32_t> shards, auto estimate_request_latency) {
    std::vector<bool> is_assigned(candidate_masks_.size());
    const auto is_candidate = [&](const HostedReplica& replica) {
      return (candidate_masks_[replica.shard] >> replica.replica_index & 1) != 0 &&
             !is_assigned[replica.shard];
    };
    const auto compute_cost = [&](uint32_t node) {
      const size_t shard_count = std::ranges::count_if(topology_.nodes[node].replicas, is_candidate);
      return estimate_request_latency(get_estimate(node), shard_count) / static_cast<double>(shard_count);
    };
    // A varying first shard keeps the cover from always selecting the same nodes.
    const size_t first_index = static_cast<size_t>(now_.time_since_epoch().count()) / 7 % shards.size();
    for (size_t offset = 0; offset < shards.size(); ++offset) {
      const uint32_t shard = shards[(first_index + offset) % shards.size()];
      if (is_assigned[shard]) {
        continue;
      }
      const uint32_t node = find_cheapest_node(shard, compute_cost);
      std::vector<uint32_t>& node_shards = shards_by_node_[node];
      for (const HostedReplica& replica : topology_.nodes[node].replicas) {
        if (is_candidate(replica)) {
          node_shards.push_back(replica.shard);
          is_assigned[replica.shard] = true;
        }
      }
    }
  }

  // A slice stays with its owner, since each further aggregator multiplies the batches on its nodes. The last
  // resort has to wait for failures: a gateway that has stalled finds all the others silent.
  void assign_to_owners(std::span<const uint32_t> shards) {
    assign_each_shard(shards, [&](uint32_t shard, uint32_t node) {
      const std::vector<uint32_t>& gateways = topology_.shards[shard].replica_nodes;
      const bool is_last_resort = node != gateways[0] && node != gateways[1];
      return is_last_resort || get_load(node).is_unresponsive(now_) ? 1.0 : 0.0;
    });
  }

  void assign_to_primaries(std::span<const uint32_t> shards) {
    assign_each_shard(shards, [&](uint32_t shard, uint32_t node) {
      return node == topology_.shards[shard].primary_node ? 0 : estimate_with_another_shard(node);
    });
  }

  double compute_median_latency() {
    std::vector<double> latencies;
    latencies.reserve(shards_by_node_.size());
    for (const auto& [node, shards] : shards_by_node_) {
      latencies.push_back(get_estimate(node).compute_seconds(shards.size()));
    }
    const auto median = latencies.begin() + (std::ssize(latencies) - 1) / 2;
    std::ranges::nth_element(latencies, median);
    return *median;
  }

  // Moves shards from the nodes that are expected to take longer than max_seconds to faster ones.
  void relieve_slow_nodes(double max_seconds) {
    for (auto& [node, shards] : shards_by_node_) {
      const LatencyEstimate estimate = get_estimate(node);
      for (size_t index = shards.size();
           index-- > 0 && estimate.compute_seconds(shards.size()) > max_seconds;) {
        const auto estimate_other = std::bind_front(&ReplicaChooser::estimate_with_another_shard, this);
        const uint32_t other_node = find_cheapest_node(shards[index], estimate_other);
        if (kMinSpeedup * estimate_other(other_node) < estimate.compute_seconds(shards.size())) {
          shards_by_node_[other_node].push_back(shards[index]);
          shards.erase(shards.begin() + static_cast<ptrdiff_t>(index));
        }
      }
    }
  }

  std::vector<NodeAssignment> take_assignments() {
    std::vector<NodeAssignment> assignments;
    assignments.reserve(shards_by_node_.size());
    for (auto& [node, shards] : shards_by_node_) {
      if (!shards.empty()) {
        assignments.push_back({node, std::move(shards)});
      }
    }
    return assignments;
  }

 private:
  const NodeLoad& get_load(uint32_t node) const { return *topology_.nodes[node].loads.*load_; }

  LatencyEstimate get_estimate(uint32_t node) {
    const auto [entry, is_new] = estimates_.try_emplace(node);
    if (is_new) {
      entry->second = get_load(node).estimate_latency(now_);
    }
    return entry->second;
  }

  double estimate_with_another_shard(uint32_t node) {
    const auto entry = shards_by_node_.find(node);
    return get_estimate(node).compute_seconds(1 +
                                              (entry == shards_by_node_.end() ? 0 : entry->second.size()));
  }

  // Returns the candidate with the lowest cost, the first of equals.
  uint32_t find_cheapest_node(uint32_t shard, auto compute_cost) const {
    const std::vector<uint32_t>& nodes = topology_.shards[shard].replica_nodes;
    uint32_t cheapest_node = 0;
    double lowest_cost = std::numeric_limits<double>::infinity();
    for (uint32_t index = 0; index < nodes.size(); ++index) {
      if ((candidate_masks_[shard] >> index & 1) == 0) {
        continue;
      }
      if (const double cost = compute_cost(nodes[index]); cost < lowest_cost) {
        lowest_cost = cost;
        cheapest_node = nodes[index];
      }
    }
    return cheapest_node;
  }

  void assign_each_shard(std::span<const uint32_t> shards, auto compute_cost) {
    std::vector<bool> is_assigned(candidate_masks_.size());
    for (const uint32_t shard : shards) {
      if (!is_assigned[shard]) {
        is_assigned[shard] = true;
        shards_by_node_[find_cheapest_node(shard, std::bind_front(compute_cost, shard))].push_back(shard);
      }
    }
  }

  const Topology& topology_;
  const std::span<const uint32_t> candidate_masks_;
  NodeLoad NodeLoads::*const load_;
  const TimePoint now_ = Clock::now();
  absl::flat_hash_map<uint32_t, LatencyEstimate> estimates_;
  std::map<uint32_t, std::vector<uint32_t>> shards_by_node_;
};

}  // namespace

std::vector<NodeAssignment> choose_scan_replicas(const Topology& topology, std::span<const uint32_t> shards,
                                                 std::span<const uint32_t> candidate_masks,
                                                 ReplicaChoice choice) {
  ReplicaChooser chooser(topology, candidate_masks, &NodeLoads::scans);
  if (topology.is_aggregation_tier) {
    chooser.assign_to_owners(shards);
  } else if (choice == ReplicaChoice::kSpread) {
    chooser.assign_to_primaries(shards);
    chooser.relieve_slow_nodes(0);
  } else {
    chooser.cover_shards(shards, std::mem_fn(&LatencyEstimate::compute_seconds));
    chooser.relieve_slow_nodes(kSlowNodeRatio * chooser.compute_median_latency());
  }
  return chooser.take_assignments();
}

std::vector<NodeAssignment> choose_text_replicas(const Topology& topology, std::span<const uint32_t> shards,
                                                 std::span<const uint32_t> candidate_masks) {
  ReplicaChooser chooser(topology, candidate_masks, &NodeLoads::text_reads);
  chooser.cover_shards(shards, [](const LatencyEstimate& estimate, size_t /*shard_count*/) {
    return estimate.compute_seconds(1);
  });
  return chooser.take_assignments();
}

}  // namespace driftless
