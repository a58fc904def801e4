#include "controller/planning/node_removal.h"

#include <fmt/format.h>

#include <algorithm>

#include "controller/planning/node_capacity.h"
#include "controller/planning/node_table.h"
#include "controller/planning/replica_health.h"
#include "controller/planning/replica_moves.h"

namespace driftless {
namespace {

// Dead nodes count, so that the outage of one zone does not prevent a drain in another.
Status check_remaining_zones(const ClusterModel& model, const std::string& drained_node) {
  const NodeTable table(model);
  std::vector<NodeIndex> remaining_nodes;
  for (NodeIndex node = 0; node < table.get_names().size(); ++node) {
    const std::string& name = table.get_names()[node];
    if (table.get_zones()[node].is_counted && name != drained_node &&
        !model.members.at(name).record->is_draining()) {
      remaining_nodes.push_back(node);
    }
  }
  if (table.get_rule().count_disjoint_sets(remaining_nodes) == 0) {
    return make_error(ErrorCode::kConflict,
                      "draining {} would put too many replicas of a shard in one zone: add a node to zone "
                      "\"{}\" or to a new zone first",
                      drained_node, table.get_zones()[table.get_index(drained_node)].zone);
  }
  return {};
}

// Returns the nodes, running or not, that the zone rule lets take over the drained node's replica.
std::vector<std::string> list_destinations(const ClusterModel& model, const NodeTable& table,
                                           const ShardState& shard, const std::string& drained_node) {
  const ReplicaSet replicas = table.list_indexes(shard.record->desired_nodes());
  const NodeIndex source = table.get_index(drained_node);
  std::vector<std::string> destinations;
  for (const auto& [name, state] : model.members) {
    if (name != drained_node && state.record && !state.record->is_draining() &&
        table.get_rule().can_replace(replicas, source, table.get_index(name))) {
      destinations.push_back(name);
    }
  }
  return destinations;
}

bool is_desired_on(const ShardState& shard, const std::string& node) {
  return shard.record && std::ranges::count(shard.record->desired_nodes(), node) != 0;
}

// Fails if the replicas that have the same possible destinations do not fit on those together.
Status check_destination_room(const ClusterModel& model, const NodeCapacity& capacity,
                              const std::string& drained_node) {
  const NodeTable table(model);
  std::map<std::vector<std::string>, Footprint> footprints;
  for (const ShardState& shard : model.list_shards()) {
    if (is_desired_on(shard, drained_node)) {
      footprints[list_destinations(model, table, shard, drained_node)] +=
          capacity.get_footprint(shard.get_id());
    }
  }
  for (const auto& [destinations, footprint] : footprints) {
    Footprint total_room;
    for (const std::string& name : destinations) {
      const Footprint room = capacity.get_room(name);
      total_room += {std::max<int64_t>(0, room.disk_bytes), std::max<int64_t>(0, room.memory_bytes)};
    }
    if (!destinations.empty() && !footprint.fits_in(total_room)) {
      return make_error(ErrorCode::kConflict,
                        "the nodes lack {} for replicas of {} that only {} can take: add a node first",
                        format_footprint(footprint.compute_shortage(total_room)), drained_node,
                        fmt::format("{}", fmt::join(destinations, ", ")));
    }
  }
  return {};
}

// Returns why no running node can take over the drained node's replica, or an empty string.
std::string describe_missing_destination(const ClusterModel& model, const NodeTable& table,
                                         const NodeCapacity& capacity, const ShardState& shard,
                                         const std::string& drained_node) {
  if (!is_desired_on(shard, drained_node)) {
    return {};
  }
  std::vector<std::string> destinations = list_destinations(model, table, shard, drained_node);
  std::erase_if(destinations, [&](const std::string& name) { return !model.is_alive(name); });
  if (destinations.empty()) {
    return fmt::format("no running node is in a zone that may take its replica of shard {}",
                       shard.route.shard());
  }
  const Footprint footprint = capacity.get_footprint(shard.get_id());
  if (std::ranges::any_of(destinations, [&](const std::string& name) {
        return footprint.fits_in(capacity.get_room(name));
      })) {
    return {};
  }
  return fmt::format("no node has room for its replica of shard {}: {} lacks {}", shard.route.shard(),
                     destinations.front(),
                     format_footprint(footprint.compute_shortage(capacity.get_room(destinations.front()))));
}

Status check_remaining_nodes(const ClusterModel& model, const std::string& drained_node) {
  const auto remaining_count = std::ranges::count_if(model.members, [&](const auto& entry) {
    const MemberState& state = entry.second;
    return entry.first != drained_node && state.record && !state.record->is_draining() &&
           state.member.is_alive();
  });
  if (remaining_count < model.cluster.replica_count()) {
    return make_error(
        ErrorCode::kConflict,
        "draining {} would leave {} running nodes for {} replicas a shard: start or add a node first",
        drained_node, remaining_count, model.cluster.replica_count());
  }
  return check_remaining_zones(model, drained_node);
}

// A replica that a move has created reads its texts after it has copied them, so its report is recent.
bool has_intact_texts(const ClusterModel& model, const ShardState& shard) {
  return shard.has_serving_majority() &&
         std::ranges::all_of(shard.route.replicas(), [&](const proto::ReplicaRoute& replica) {
           const proto::ReplicaStatus* status = model.find_replica(replica.node(), shard.get_id());
           return status == nullptr ? replica.is_lost() : status->vectors().has_intact_texts();
         });
}

// Returns the shards of which a dead node may have the last intact copy of a text, since it cannot hand it
// over.
std::vector<ShardId> list_unchecked_shards(const ClusterModel& model, const MemberState& state) {
  const bool has_reported_all = state.stored_replica_count.value_or(SIZE_MAX) <= state.replicas.size();
  std::vector<ShardId> shards;
  for (const ShardState& shard : model.list_shards()) {
    if (shard.record && (!has_reported_all || state.replicas.contains(shard.get_id())) &&
        !has_intact_texts(model, shard)) {
      shards.push_back(shard.get_id());
    }
  }
  return shards;
}

// Returns why a dead or overdue node that no shard names is still needed, or an empty string.
std::string describe_unchecked_texts(const ClusterModel& model, const MemberState& state) {
  if (state.is_handover_awaited() || model.is_node_gone(state)) {
    return {};
  }
  for (const ShardId shard : list_unchecked_shards(model, state)) {
    if (std::ranges::count(model.get_shard(shard).route.replicas(), state.member.name(),
                           &proto::ReplicaRoute::node) == 0) {
      return fmt::format(
          "not every replica of shard {} has found its texts intact, and {} may have the last copy of one: "
          "if this persists, {}, or remove it with --lost",
          to_underlying(shard), state.member.name(),
          state.member.is_alive() ? "check the node's disk and log" : "start the node");
    }
  }
  return {};
}

}  // namespace

std::map<std::string, size_t> count_hosted_replicas(const ClusterModel& model) {
  std::map<std::string, size_t> counts;
  for (const ShardState& shard : model.list_shards()) {
    if (!shard.record) {
      continue;
    }
    std::set<std::string> nodes(shard.record->desired_nodes().begin(), shard.record->desired_nodes().end());
    for (const proto::ReplicaRoute& replica : shard.route.replicas()) {
      nodes.insert(replica.node());
    }
    if (const std::string& forked_node = shard.record->configuration().forked_node(); !forked_node.empty()) {
      nodes.insert(forked_node);
    }
    // A moved replica is reported until it has handed over its texts.
    for (const std::string& name : shard.subscribers) {
      if (const MemberState& state = model.members.at(name);
          state.replicas.contains(shard.get_id()) && !model.is_node_gone(state) &&
          (state.is_handover_awaited() || !has_intact_texts(model, shard))) {
        nodes.insert(name);
      }
    }
    for (const std::string& node : nodes) {
      ++counts[node];
    }
  }
  for (const auto& [name, state] : model.members) {
    if (!state.record || model.is_node_gone(state)) {
      continue;
    }
    // A node that has not listed its replicas in this tenure is neither drained nor removed.
    const bool needs_listing = state.record->is_draining() || !state.member.is_alive();
    size_t needed_count = state.stored_replica_count.value_or(needs_listing ? 1 : 0);
    if (!state.is_handover_awaited()) {
      needed_count = std::min(needed_count, list_unchecked_shards(model, state).size());
    }
    counts[name] = std::max(counts[name], needed_count);
  }
  return counts;
}

Result<Decision> plan_drain(const ClusterModel& model, const std::string& node, bool is_draining) {
  const auto state = model.find_node(node);
  DRIFTLESS_RETURN_IF_ERROR(state);
  if (is_draining) {
    DRIFTLESS_RETURN_IF_ERROR(check_remaining_nodes(model, node));
  }
  // The replicas of a dead node move in any case.
  if (is_draining && (*state)->member.is_alive() && !(*state)->record->is_draining()) {
    const NodeCapacity capacity(model);
    DRIFTLESS_RETURN_IF_ERROR(capacity.check_drain(node));
    DRIFTLESS_RETURN_IF_ERROR(check_destination_room(model, capacity, node));
  }
  Decision decision{
      .log_lines = {fmt::format("{} is {}", node, is_draining ? "draining" : "no longer draining")}};
  (*decision.written.emplace_back().mutable_node() = *(*state)->record).set_is_draining(is_draining);
  return decision;
}

std::string describe_blocked_drain(const ClusterModel& model, const std::string& node,
                                   Duration rebuild_timeout) {
  if (const Status status = check_remaining_nodes(model, node); !status) {
    return status.error().message;
  }
  const NodeTable table(model);
  const NodeCapacity capacity(model);
  for (const ShardState& shard : model.list_shards()) {
    if (std::ranges::count(shard.route.replicas(), node, &proto::ReplicaRoute::node) == 0) {
      continue;
    }
    if (!shard.has_serving_majority()) {
      return fmt::format("shard {} has no serving majority", shard.route.shard());
    }
    if (std::string reason = describe_missing_destination(model, table, capacity, shard, node);
        !reason.empty()) {
      return reason;
    }
    for (const std::string& destination : list_incoming_nodes(*shard.record)) {
      if (const auto state = model.find_node(destination);
          state && has_recent_replica_failure(model, **state, rebuild_timeout)) {
        return fmt::format(
            "shard {} moves to {}, on which a replica has stalled: check its disk and its address",
            shard.route.shard(), destination);
      }
    }
  }
  return describe_unchecked_texts(model, model.members.at(node));
}

Result<Decision> plan_node_removal(const ClusterModel& model, const std::string& node) {
  const auto member = model.members.find(node);
  const auto state =
      member != model.members.end() && member->second.member_record ? &member->second : model.find_node(node);
  DRIFTLESS_RETURN_IF_ERROR(state);
  if (const size_t replica_count = count_hosted_replicas(model)[node]; replica_count > 0) {
    if (const std::string reason = describe_unchecked_texts(model, **state); !reason.empty()) {
      return make_error(ErrorCode::kUnavailable, "{}", reason);  // The command repeats the request.
    }
    return make_error(
        ErrorCode::kConflict,
        "{} still hosts {} replicas: drain it first, or add --lost if its disk is gone for good", node,
        replica_count);
  }
  if ((*state)->member.is_alive()) {
    return make_error(ErrorCode::kConflict, "{} is still running: stop it first", node);
  }
  Decision decision{.log_lines = {fmt::format("{} is removed", node)}};
  if ((*state)->is_node()) {
    *decision.deleted.emplace_back().mutable_node() = *(*state)->record;
  } else {
    *decision.deleted.emplace_back().mutable_member() = *(*state)->member_record;
  }
  constexpr int kMaxRemovedNodeCount = 1000;
  proto::ClusterRecord& cluster = *decision.written.emplace_back().mutable_cluster() = model.cluster;
  cluster.add_removed_nodes(node);
  if (cluster.removed_nodes_size() > kMaxRemovedNodeCount) {
    cluster.mutable_removed_nodes()->DeleteSubrange(0, 1);
  }
  return decision;
}

}  // namespace driftless
