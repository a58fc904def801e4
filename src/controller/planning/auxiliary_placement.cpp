#include "controller/planning/auxiliary_placement.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "controller/planning/node_table.h"

namespace driftless {
namespace {

bool has_desired_voters(const proto::ShardRecord& record) {
  std::vector<std::string> voters;
  for (const proto::ShardMember& member : record.configuration().activated().members()) {
    if (member.is_voter()) {
      voters.push_back(member.node());
    }
  }
  return std::ranges::is_permutation(voters, record.desired_nodes());
}

bool has_serving_replica(const ClusterModel& model, const ShardState& shard, const std::string& node) {
  return model.is_alive(node) &&
         std::ranges::any_of(shard.route.replicas(), [&](const proto::ReplicaRoute& replica) {
           return replica.node() == node && replica.is_serving();
         });
}

// Returns the shard's desired nodes after its next step toward those of leader. The planner of its epochs
// ignores zones, so it must not get a second move while one runs. Only a replica that does not serve is
// replaced then.
std::vector<std::string> choose_next_nodes(const ClusterModel& model, const ShardState& shard,
                                           const proto::ShardRecord& leader) {
  const proto::ShardRecord& record = shard.record.value();
  if (record.configuration().activated().epoch() == 0 ||
      record.desired_nodes_size() != leader.desired_nodes_size() ||
      std::ranges::is_permutation(record.desired_nodes(), leader.desired_nodes())) {
    return {leader.desired_nodes().begin(), leader.desired_nodes().end()};
  }
  const NodeTable table(model);
  const std::vector<NodeIndex> current = table.list_indexes(record.desired_nodes());
  const std::vector<NodeIndex> target = table.list_indexes(leader.desired_nodes());
  const bool is_moving = !has_desired_voters(record);
  std::vector<NodeIndex> best = current;
  std::optional<std::tuple<bool, size_t>> best_cost;
  for (size_t index = 0; index < current.size(); ++index) {
    const bool is_serving = has_serving_replica(model, shard, table.get_names()[current[index]]);
    if (std::ranges::count(target, current[index]) != 0 || (is_moving && is_serving)) {
      continue;
    }
    for (const NodeIndex destination : target) {
      std::vector<NodeIndex> next = current;
      next[index] = destination;
      const std::tuple cost(is_serving, table.get_rule().count_excess(next));
      if (std::ranges::count(current, destination) == 0 && (!best_cost || cost < *best_cost)) {
        best = std::move(next);
        best_cost = cost;
      }
    }
  }
  return table.list_names(best);
}

}  // namespace

Decision plan_auxiliary_placement(const ClusterModel& model) {
  const ShardMap& map = model.shard_map;
  Decision decision;
  for (const ShardState& shard : model.list_shards()) {
    const ShardId id = shard.get_id();
    if ((!map.is_split(id) && !map.is_pending_child(id)) || !decision.has_capacity()) {
      continue;
    }
    const ShardId leader = map.is_split(id) ? map.list_successors(id).front() : map.find_parent(id).value();
    const std::vector<std::string> nodes = choose_next_nodes(model, shard, *model.get_shard(leader).record);
    if (!std::ranges::equal(nodes, shard.record->desired_nodes())) {
      proto::ShardRecord& record = *decision.written.emplace_back().mutable_shard() = *shard.record;
      record.mutable_desired_nodes()->Assign(nodes.begin(), nodes.end());
      decision.log_lines.push_back(
          fmt::format("shard {}: following shard {} to its nodes", to_underlying(id), to_underlying(leader)));
    }
  }
  return decision;
}

}  // namespace driftless
