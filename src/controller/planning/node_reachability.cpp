#include "controller/planning/node_reachability.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace driftless {
namespace {

// Exceeds the two probe intervals for which a gateway may still report a node that has returned.
constexpr Duration kUnreachableDelay = std::chrono::seconds(3);
// Keeps the primary role off a node whose links fail repeatedly.
constexpr Duration kReachableDelay = std::chrono::seconds(10);

// Returns the nodes whose last probe has failed on every gateway that is neither stalled nor cut off itself.
std::set<std::string_view> list_suspected_nodes(const ClusterModel& model) {
  size_t gateway_count = 0;
  std::map<std::string_view, size_t> failure_counts;
  for (const auto& [name, state] : model.members) {
    if (state.probes.has_reached_node() && model.has_recent_report(state)) {
      ++gateway_count;
      for (const std::string& node : state.probes.unreachable_nodes()) {
        ++failure_counts[node];
      }
    }
  }
  std::set<std::string_view> nodes;
  for (const auto& [node, failure_count] : failure_counts) {
    if (failure_count == gateway_count) {
      nodes.insert(node);
    }
  }
  return nodes;
}

}  // namespace

std::set<ShardId> track_unreachable_nodes(ClusterModel& model, Duration elapsed) {
  const std::set<std::string_view> suspected_nodes = list_suspected_nodes(model);
  std::set<ShardId> changed_shards;
  for (auto& [name, state] : model.members) {
    const bool is_responsive = state.probes.is_responsive() && model.has_recent_report(state);
    const bool is_unreachable = suspected_nodes.contains(name) && (is_responsive || state.is_unreachable);
    state.reachability_change_duration =
        is_unreachable == state.is_unreachable ? Duration{} : state.reachability_change_duration + elapsed;
    if (state.reachability_change_duration < (is_unreachable ? kUnreachableDelay : kReachableDelay)) {
      continue;
    }
    state.is_unreachable = is_unreachable;
    state.reachability_change_duration = {};
    if (is_unreachable) {
      spdlog::warn("no gateway can reach {}, so other nodes are preferred as primaries", name);
    } else {
      spdlog::info("the gateways no longer report {} as unreachable", name);
    }
    for (const auto& [shard, version] : state.assignment_versions) {
      changed_shards.insert(shard);
    }
  }
  return changed_shards;
}

std::vector<std::string> list_preferred_nodes(const ClusterModel& model, const ShardState& shard) {
  std::vector<std::string> nodes(shard.record->desired_nodes().begin(), shard.record->desired_nodes().end());
  std::ranges::stable_partition(nodes, [&](const std::string& node) {
    const auto found = model.members.find(node);
    return found == model.members.end() || (!found->second.is_unreachable && !found->second.has_hung_disk);
  });
  return nodes;
}

}  // namespace driftless
