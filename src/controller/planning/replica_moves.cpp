#include "controller/planning/replica_moves.h"

#include <algorithm>
#include <utility>

#include "controller/planning/auxiliary_placement.h"
#include "controller/planning/node_capacity.h"
#include "controller/planning/node_reachability.h"
#include "controller/planning/node_table.h"
#include "controller/planning/replica_health.h"
#include "controller/planning/shard_splits.h"
#include "placement/target_placement.h"
#include "replication/configuration.h"
#include "replication/planner.h"

namespace driftless {
namespace {

NodeCondition get_node_condition(const ClusterModel& model, const std::string& name,
                                 Duration rebuild_timeout) {
  const auto found = model.find_node(name);
  if (!found) {
    return NodeCondition::kAbsent;
  }
  const MemberState& state = **found;
  if (state.record->is_draining() ||
      (!state.member.is_alive() &&
       (state.is_lost() || model.observed_time - state.last_heartbeat_time > rebuild_timeout))) {
    return NodeCondition::kDisplaced;
  }
  if (!state.is_reporting()) {
    return NodeCondition::kAbsent;
  }
  return has_recent_replica_failure(model, state, rebuild_timeout) ? NodeCondition::kFallback
                                                                   : NodeCondition::kEligible;
}

ShardCondition get_shard_condition(const ClusterModel& model, const NodeTable& nodes, const ShardState& shard,
                                   Duration rebuild_timeout) {
  const proto::ShardConfiguration& configuration = shard.record->configuration();
  ShardCondition condition{
      .incoming_nodes = nodes.list_indexes(list_incoming_nodes(*shard.record)),
      .has_majority = configuration.activated().epoch() == 0 || shard.has_serving_majority(),
      .is_converged = is_converged(configuration, list_preferred_nodes(model, shard))};
  for (const proto::ReplicaRoute& replica : shard.route.replicas()) {
    const NodeIndex node = nodes.get_index(replica.node());
    if (has_replica_failed(shard, replica.node(), rebuild_timeout)) {
      condition.failed_nodes.push_back(node);
    } else if (replica.is_serving()) {
      condition.serving_nodes.push_back(node);
    }
    if (replica.node() == configuration.primary()) {
      condition.primary = node;
    }
  }
  condition.has_outgoing_voter =
      std::ranges::count_if(configuration.activated().members(), &proto::ShardMember::is_voter) >
      shard.record->desired_nodes_size();
  return condition;
}

// Returns the parent of a copy that waits for disk space, or of the next split, if that lacks room and no
// running split will free some.
std::optional<ShardId> find_parent_without_room(const ClusterModel& model, const NodeCapacity& capacity) {
  const ShardMap& map = model.shard_map;
  const SplitCounts& counts = map.get_split_counts();
  for (uint32_t number = counts.switched; number < counts.started; ++number) {
    if (std::ranges::any_of(map.get_children(ShardId{number}),
                            [&](ShardId child) { return model.get_shard(child).is_disk_full; })) {
      return ShardId{number};
    }
  }
  const ShardId parent{counts.started};
  return is_splitting(model) && !map.has_unfinished_split() && !capacity.check_split(parent)
             ? std::optional(parent)
             : std::nullopt;
}

// Returns the index of that parent in `input`, unless a rebuild or drain needs the room first.
std::optional<size_t> find_blocked_split(const ClusterModel& model, const NodeCapacity& capacity,
                                         const MoveInput& input) {
  const std::optional<ShardId> parent = find_parent_without_room(model, capacity);
  const auto is_eligible = [&](NodeIndex node) { return input.nodes[node] == NodeCondition::kEligible; };
  if (!parent || !std::ranges::all_of(input.placement, [&](const ReplicaSet& replicas) {
        return std::ranges::all_of(replicas, is_eligible);
      })) {
    return std::nullopt;
  }
  const std::span<const ShardId> shards = model.shard_map.get_shards();
  return std::ranges::find(shards, *parent) - shards.begin();
}

// Returns a move of the parent's replica from a node that lacks room for its children to one with room for
// all three. input.rooms excludes the children on the parent's nodes.
std::optional<ReplicaMove> plan_parent_move(const ZoneRule& rule, const MoveInput& input, size_t parent) {
  const Footprint footprint = input.shards[parent].footprint;
  Footprint split_footprint = footprint;
  split_footprint += footprint;
  ReplicaSet replicas = input.placement[parent];
  for (NodeIndex& node : replicas) {
    Footprint room = input.rooms[node];
    room += footprint;
    for (NodeIndex destination = 0; !footprint.fits_in(room) && destination < input.nodes.size();
         ++destination) {
      if (input.nodes[destination] == NodeCondition::kEligible &&
          rule.can_replace(replicas, node, destination) &&
          split_footprint.fits_in(input.rooms[destination])) {
        const NodeIndex source = std::exchange(node, destination);
        return ReplicaMove{parent, source, destination, replicas};
      }
    }
  }
  return std::nullopt;
}

std::string describe_move(const ClusterModel& model, const NodeTable& nodes, const MoveInput& input,
                          const ReplicaMove& move) {
  if (move.source == move.destination) {
    return fmt::format("preferring {} as the primary", nodes.get_names()[move.replicas.front()]);
  }
  const std::string& source = nodes.get_names()[move.source];
  std::string_view reason = "outside its target";
  if (!model.is_alive(source)) {
    reason = "dead";
  } else if (input.nodes[move.source] == NodeCondition::kDisplaced) {
    reason = "draining";
  } else if (std::ranges::count(input.shards[move.shard].failed_nodes, move.source) != 0) {
    reason = "stalled";
  }
  return fmt::format("moving the replica on {}, which is {}, to {}", source, reason,
                     nodes.get_names()[move.destination]);
}

}  // namespace

Decision ReplicaMovePlanner::plan_replica_moves(const ClusterModel& model) {
  shortage_.clear();
  if (!std::ranges::all_of(model.list_shards(),
                           [](const ShardState& shard) { return shard.record.has_value(); })) {
    return {};
  }
  Decision decision = plan_auxiliary_placement(model);
  if (decision.get_record_count() > 0) {
    return decision;
  }
  const std::span<const ShardId> shards = model.shard_map.get_shards();
  const NodeTable nodes(model);
  const NodeCapacity capacity(model);
  MoveInput input;
  for (const std::string& name : nodes.get_names()) {
    input.nodes.push_back(get_node_condition(model, name, rebuild_timeout_));
    input.rooms.push_back(capacity.get_room(name));
  }
  for (const ShardId id : shards) {
    const ShardState& shard = model.get_shard(id);
    input.placement.push_back(nodes.list_indexes(shard.record->desired_nodes()));
    input.shards.push_back(get_shard_condition(model, nodes, shard, rebuild_timeout_));
    input.shards.back().footprint = capacity.get_footprint(id);
  }
  const bool are_shards_converged = std::ranges::all_of(input.shards, &ShardCondition::is_converged);
  const std::optional<size_t> blocked_parent = find_blocked_split(model, capacity, input);
  if (blocked_parent) {
    // Balancing must neither take the room that the split waits for, nor undo a move of its parent.
    // The rooms already exclude the children of a started split.
    if (!model.shard_map.has_unfinished_split()) {
      for (const NodeIndex node : input.placement[*blocked_parent]) {
        input.rooms[node] -= input.shards[*blocked_parent].footprint;
      }
    }
    input.shards[*blocked_parent].is_converged = false;
  }
  const std::vector<NodeIndex> target_nodes = list_target_nodes(input);
  const size_t shard_count = shards.size();
  // The shards have unequal sizes meanwhile, so balancing their counts would move replicas back and forth.
  // But a split that lacks room needs the moves to added nodes.
  if (is_splitting(model) && !blocked_parent) {
    target_inputs_ = {};
    target_.reset();
  } else if (const auto inputs = std::tie(nodes.get_names(), nodes.get_zones(), target_nodes, shard_count);
             inputs != target_inputs_) {
    target_inputs_ = inputs;
    target_ = plan_target_placement(nodes.get_rule(), target_nodes, input.placement);
  }

  MovePlan plan = plan_moves(nodes.get_rule(), input, target_, Decision::kMaxRecordCount);
  if (blocked_parent && are_shards_converged && plan.moves.empty()) {
    if (std::optional<ReplicaMove> move = plan_parent_move(nodes.get_rule(), input, *blocked_parent)) {
      plan.moves.push_back(std::move(*move));
    }
  }
  if (!plan.blocked_moves.empty()) {
    const BlockedMove& move = plan.blocked_moves.front();
    shortage_ = fmt::format("{} replicas wait for a node with room: {} lacks {} for shard {}",
                            plan.blocked_moves.size(), nodes.get_names()[move.destination],
                            format_footprint(move.shortage), to_underlying(shards[move.shard]));
  }
  for (const ReplicaMove& move : plan.moves) {
    if (!decision.has_capacity()) {
      break;
    }
    const ShardState& shard = model.get_shard(shards[move.shard]);
    const std::vector<std::string> names = nodes.list_names(move.replicas);
    proto::ShardRecord& record = *decision.written.emplace_back().mutable_shard() = *shard.record;
    record.mutable_desired_nodes()->Assign(names.begin(), names.end());
    decision.log_lines.push_back(
        fmt::format("shard {}: {}", shard.route.shard(), describe_move(model, nodes, input, move)));
  }
  return decision;
}

std::vector<std::string> list_incoming_nodes(const proto::ShardRecord& shard) {
  const proto::ActivatedEpoch& activated = shard.configuration().activated();
  std::vector<std::string> nodes;
  for (const std::string& node : shard.desired_nodes()) {
    const proto::ShardMember* member = find_member(activated.members(), node);
    if (activated.epoch() != 0 && (member == nullptr || !member->is_voter())) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

}  // namespace driftless
