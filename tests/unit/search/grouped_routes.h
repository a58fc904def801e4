// Route tables for tests.
#pragma once

#include "search/route_table.h"

namespace driftless {

// Group g has the nodes and the shards 3g, 3g + 1 and 3g + 2. A node's name and address are its index.
inline RouteTable make_grouped_routes(uint32_t group_count) {
  RouteTable routes;
  for (uint32_t index = 0; index < 3 * group_count; ++index) {
    const uint32_t first_node = index / 3 * 3;
    routes.nodes.push_back({std::to_string(index), std::to_string(index)});
    routes.shards.push_back({{first_node, first_node + 1, first_node + 2}, 0b111, index});
  }
  routes.shard_map = ShardMap(routes.shards.size());
  routes.summarize_shards();
  return routes;
}

}  // namespace driftless
