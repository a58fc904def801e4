#include "gateway/replica_choice.h"

#include <algorithm>
#include <limits>

namespace driftless {

std::vector<NodeAssignment> choose_replicas(const Topology& topology, std::span<const uint32_t> shards,
                                            std::vector<uint32_t> candidate_masks, TimePoint now) {
  const auto is_candidate = [&](const HostedReplica& replica) {
    return (candidate_masks[replica.shard] >> replica.replica_index & 1) != 0;
  };
  // A varying first shard keeps the cover from always selecting the same nodes.
  const size_t first_index = static_cast<size_t>(now.time_since_epoch().count()) / 7 % shards.size();
  std::vector<NodeAssignment> assignments;
  for (size_t offset = 0; offset < shards.size(); ++offset) {
    const uint32_t shard = shards[(first_index + offset) % shards.size()];
    if (candidate_masks[shard] == 0) {
      continue;
    }
    NodeAssignment& assignment = assignments.emplace_back();
    double lowest_cost = std::numeric_limits<double>::infinity();
    const std::vector<uint32_t>& replica_nodes = topology.shards[shard].replica_nodes;
    for (uint32_t replica_index = 0; replica_index < replica_nodes.size(); ++replica_index) {
      if (!is_candidate({shard, replica_index})) {
        continue;
      }
      const NodeRoute& node = topology.nodes[replica_nodes[replica_index]];
      // A slice stays with its owner, since each further aggregator multiplies the batches on its nodes.
      const double cost = topology.is_aggregation_tier
                              ? (node.load->is_unresponsive(now) ? 1 : 0)
                              : node.load->estimate_latency(now) /
                                    static_cast<double>(std::ranges::count_if(node.replicas, is_candidate));
      if (cost < lowest_cost) {
        lowest_cost = cost;
        assignment.node = replica_nodes[replica_index];
      }
    }
    for (const HostedReplica& replica : topology.nodes[assignment.node].replicas) {
      if (is_candidate(replica) &&
          (!topology.is_aggregation_tier || topology.shards[replica.shard].replica_nodes == replica_nodes)) {
        assignment.shards.push_back(replica.shard);
        candidate_masks[replica.shard] = 0;
      }
    }
  }
  return assignments;
}

}  // namespace driftless
