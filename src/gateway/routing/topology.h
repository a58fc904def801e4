// The cluster view in the form that routing needs: nodes and replicas by index.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "membership/cluster_view.h"
#include "search/route_table.h"

namespace driftless {

// Immutable.
struct Topology : RouteTable {
  ClusterViewPointer view;
  SpaceId search_space{};
  // The search space first, then the other spaces that shards may have open.
  std::vector<SpaceId> write_spaces;
  std::vector<std::string> controller_addresses;  // Of the live ones.
  size_t gateway_count = 0;                       // Likewise.
  // The controller is connected, and reports that these can answer and have a replica on an overloaded node.
  std::set<ShardId> overloaded_shards;
  bool is_controller_connected = false;
};

using TopologyPointer = std::shared_ptr<const Topology>;

}  // namespace driftless
