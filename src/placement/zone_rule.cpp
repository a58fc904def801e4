#include "placement/zone_rule.h"

#include <algorithm>
#include <functional>
#include <map>
#include <string_view>

namespace driftless {
namespace {

// With fewer, some zone always holds at least half of a shard.
constexpr ptrdiff_t kMinZoneCount = 3;

}  // namespace

ZoneRule::ZoneRule(std::span<const ZonedNode> nodes, size_t replica_count)
    : replica_count_(replica_count), limit_(replica_count) {
  std::map<std::string_view, ZoneIndex> indexes{{"", kNoZone}};
  std::vector<NodeIndex> counted_nodes;
  for (const ZonedNode& node : nodes) {
    if (node.is_counted) {
      counted_nodes.push_back(node_zones_.size());
    }
    node_zones_.push_back(indexes.try_emplace(node.zone, indexes.size()).first->second);
  }
  zone_count_ = indexes.size();
  const std::vector<size_t> counts = count_by_zone(counted_nodes);
  if (std::count_if(counts.begin() + 1, counts.end(), std::identity()) >= kMinZoneCount) {
    limit_ = std::max<size_t>(1, (replica_count - 1) / 2);
    while (limit_ < replica_count && count_disjoint_sets(counted_nodes) == 0) {
      ++limit_;
    }
  }
}

size_t ZoneRule::count_zone_peers(std::span<const NodeIndex> nodes, NodeIndex node) const {
  const ZoneIndex zone = get_zone(node);
  return zone == kNoZone
             ? 0
             : std::ranges::count_if(nodes, [&](NodeIndex peer) { return get_zone(peer) == zone; });
}

bool ZoneRule::can_add(std::span<const NodeIndex> nodes, NodeIndex node) const {
  return std::ranges::find(nodes, node) == nodes.end() && count_zone_peers(nodes, node) < limit_;
}

bool ZoneRule::can_replace(std::span<const NodeIndex> nodes, NodeIndex source, NodeIndex destination) const {
  return std::ranges::find(nodes, destination) == nodes.end() &&
         (get_zone(source) == get_zone(destination) || count_zone_peers(nodes, destination) < limit_);
}

size_t ZoneRule::count_excess(std::span<const NodeIndex> nodes) const {
  size_t excess_count = 0;
  for (size_t index = 0; index < nodes.size(); ++index) {
    excess_count += count_zone_peers(nodes.first(index), nodes[index]) >= limit_ ? 1 : 0;
  }
  return excess_count;
}

std::vector<size_t> ZoneRule::count_by_zone(std::span<const NodeIndex> nodes) const {
  std::vector<size_t> counts(zone_count_);
  for (const NodeIndex node : nodes) {
    ++counts[get_zone(node)];
  }
  return counts;
}

size_t ZoneRule::count_disjoint_sets(std::span<const NodeIndex> nodes) const {
  return static_cast<size_t>(compute_capacity(nodes));
}

double ZoneRule::compute_capacity(std::span<const NodeIndex> nodes) const {
  // For any k, the k largest zones hold at most k limits of each shard, and the other nodes hold the rest.
  std::vector<size_t> counts = count_by_zone(nodes);
  counts.erase(counts.begin() + kNoZone);
  std::ranges::sort(counts, std::greater());
  size_t other_node_count = nodes.size();
  size_t other_replica_count = replica_count_;
  double capacity = static_cast<double>(other_node_count) / static_cast<double>(other_replica_count);
  for (size_t index = 0; index < counts.size() && other_replica_count > limit_; ++index) {
    other_node_count -= counts[index];
    other_replica_count -= limit_;
    capacity =
        std::min(capacity, static_cast<double>(other_node_count) / static_cast<double>(other_replica_count));
  }
  return capacity;
}

}  // namespace driftless
