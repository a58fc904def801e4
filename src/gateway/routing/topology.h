// The cluster view in the form that routing needs: nodes and replicas by index.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gateway/node_load.h"
#include "metadata/cluster_view.h"
#include "proto/search.pb.h"

namespace driftless {

struct HostedReplica {
  uint32_t shard = 0;
  uint32_t replica_index = 0;
};

// Identifies a replica across topologies.
struct ReplicaName {
  uint32_t shard = 0;
  std::string node_name;
};

struct NodeLoads {
  NodeLoad scans;       // A unit is a shard.
  NodeLoad text_reads;  // A unit is a request.
};

struct NodeRoute {
  std::string name;
  std::string address;
  std::vector<HostedReplica> replicas;
  // Shared with earlier topologies. Use it on the cluster loop only.
  std::shared_ptr<NodeLoads> loads;
};

struct ShardRoute {
  std::vector<uint32_t> replica_nodes;
  uint32_t verified_replicas = 0;  // A bit mask over replica_nodes.
  std::optional<uint32_t> primary_node;
  // Set if the controller is connected and reports that no replica can answer a search.
  std::optional<proto::ExclusionReason> expected_exclusion;
};

// Immutable. As in the view, everything but the shard count is a hint.
struct Topology {
  ClusterViewPointer view;
  SpaceId search_space{};
  // The search space first, then the other spaces that shards may have open.
  std::vector<SpaceId> write_spaces;
  std::vector<NodeRoute> nodes;
  std::vector<ShardRoute> shards;
  double max_node_share = 1;  // The largest fraction of the shards that one node hosts.

  // If set, scans go to the gateways in it instead of to the nodes.
  std::shared_ptr<const Topology> aggregation_tier;
  // Set in that topology, which has only nodes, shards and max_node_share.
  bool is_aggregation_tier = false;

  ShardId find_shard(std::string_view passage_id) const;
  // Returns the replica's index.
  uint32_t add_replica(uint32_t shard, uint32_t node);
  // Gives each node the load of the node with its address in previous, which may be null, or else a new one.
  void inherit_loads(const Topology* previous);
};

using TopologyPointer = std::shared_ptr<const Topology>;

struct AggregationOptions {
  // From this many nodes on, each aggregator scans one slice of the shards for all gateways.
  size_t min_node_count = 32;
  // The aggregators are the first live gateways by name.
  size_t max_aggregator_count = 8;
};

// Returns the reason that tells more about a shard whose replicas gave both.
proto::ExclusionReason select_exclusion_reason(proto::ExclusionReason left, proto::ExclusionReason right);

// Returns the reason that stands for a failed request.
proto::ExclusionReason get_exclusion_reason(ErrorCode code);

}  // namespace driftless
