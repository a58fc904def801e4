#include "controller/planning/placement.h"

#include <algorithm>
#include <numeric>

#include "common/result.h"

namespace driftless {
namespace {

struct NodeGroup {
  std::span<const std::string> nodes;
  size_t shard_count = 0;
};

std::vector<std::string> place_next_shard(NodeGroup& group, size_t replica_count) {
  const size_t index = group.shard_count++;
  std::vector<std::string> chosen;
  chosen.reserve(replica_count);
  for (size_t replica = 0; replica < replica_count; ++replica) {
    chosen.push_back(group.nodes[(index * replica_count + replica) % group.nodes.size()]);
  }
  const size_t distinct_set_count = group.nodes.size() / std::gcd(group.nodes.size(), replica_count);
  const size_t repetition = index / distinct_set_count;
  std::ranges::rotate(chosen, chosen.begin() + static_cast<ptrdiff_t>(repetition % replica_count));
  if (repetition / replica_count % 2 == 1) {
    std::reverse(chosen.begin() + 1, chosen.end());
  }
  return chosen;
}

}  // namespace

std::vector<std::vector<std::string>> place_shards(uint32_t shard_count, uint32_t replica_count,
                                                   std::span<const std::string> nodes) {
  DRIFTLESS_CHECK(replica_count >= 1 && replica_count <= nodes.size());
  std::vector<NodeGroup> groups;
  while (!nodes.empty()) {
    groups.push_back({nodes.size() < 2 * replica_count ? nodes : nodes.first(replica_count)});
    nodes = nodes.subspan(groups.back().nodes.size());
  }
  std::vector<std::vector<std::string>> placement;
  while (placement.size() < shard_count) {
    const auto least_loaded =
        std::ranges::min_element(groups, [](const NodeGroup& left, const NodeGroup& right) {
          return left.shard_count * right.nodes.size() < right.shard_count * left.nodes.size();
        });
    placement.push_back(place_next_shard(*least_loaded, replica_count));
  }
  return placement;
}

}  // namespace driftless
