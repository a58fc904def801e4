#include "controller/planning/lost_nodes.h"

#include <algorithm>

#include "controller/planning/node_removal.h"
#include "replication/configuration.h"

namespace driftless {
namespace {

bool has_caught_up(const ClusterModel& model, const MemberState& state) {
  const std::string& node = state.member.name();
  return state.is_reporting() && std::ranges::all_of(state.assignment_versions, [&](const auto& entry) {
           const auto& replicas = model.get_shard(entry.first).route.replicas();
           const auto replica = std::ranges::find(replicas, node, &proto::ReplicaRoute::node);
           return replica == replicas.end() ? !state.replicas.contains(entry.first) : replica->is_serving();
         });
}

Decision plan_lost_flag(const MemberState& state, bool is_lost) {
  Decision decision{.log_lines = {fmt::format("the disk of {} is {}", state.member.name(),
                                              is_lost ? "declared lost" : "in sync again")}};
  proto::NodeRecord& record = *decision.written.emplace_back().mutable_node() = *state.record;
  record.set_is_lost(is_lost);
  record.clear_lost_incarnations();
  record.clear_lost_epochs();
  return decision;
}

}  // namespace

void record_lost_replica(proto::NodeRecord& node, const proto::ShardConfiguration& configuration,
                         Epoch max_known_epoch, Incarnation running_incarnation) {
  (*node.mutable_lost_epochs())[configuration.shard()] =
      std::max(configuration.epoch(), to_underlying(max_known_epoch));
  for (const MemberList* members : {&configuration.members(), &configuration.activated().members()}) {
    if (const proto::ShardMember* member = find_member(*members, node.name());
        member != nullptr && member->incarnation() != running_incarnation) {
      node.add_lost_incarnations(member->incarnation());
    }
  }
}

bool is_replica_lost(const proto::NodeRecord& node, const proto::ShardConfiguration& configuration,
                     LogPoint applied_point) {
  // A restore of etcd can hide that the node has rejoined. Its forked log shows it, and then the shard's
  // halt.
  if (const auto epoch = node.lost_epochs().find(configuration.shard());
      epoch != node.lost_epochs().end() &&
      ((is_forked(configuration, applied_point) && applied_point.epoch > Epoch{epoch->second}) ||
       (configuration.forked_node() == node.name() && configuration.epoch() > epoch->second))) {
    return false;
  }
  const proto::ShardMember* member = find_member(configuration.activated().members(), node.name());
  return node.is_lost() && (member == nullptr || member->incarnation() == 0 ||
                            std::ranges::count(node.lost_incarnations(), member->incarnation()) != 0);
}

bool is_loss_confirmed(const ClusterModel& model, const MemberState& state) {
  return state.is_lost() && state.record->lost_tenure() == model.tenure;
}

Result<Decision> plan_node_loss(const ClusterModel& model, const std::string& node) {
  // No shard waits for the disk of a gateway or controller.
  if (const auto member = model.members.find(node);
      member != model.members.end() && !member->second.is_node()) {
    return plan_node_removal(model, node);
  }
  const auto state = model.find_node(node);
  DRIFTLESS_RETURN_IF_ERROR(state);
  const bool is_awaited = std::ranges::any_of(model.shards, [&](const ShardState& shard) {
    return std::ranges::count(shard.awaited_nodes, node) != 0;
  });
  if ((*state)->member.is_alive() && !(*state)->is_lost() && !is_awaited) {
    return make_error(ErrorCode::kConflict, "{} is still running, and no shard waits for it: stop it first",
                      node);
  }
  Decision decision = plan_lost_flag(**state, true);
  proto::NodeRecord& record = *decision.written.front().mutable_node();
  record.set_lost_tenure(model.tenure);
  record.set_lost_time_ns(model.observed_time / std::chrono::nanoseconds(1));
  for (const ShardState& shard : model.list_shards()) {
    if (shard.record) {
      const proto::ReplicaStatus* replica = model.find_replica(node, shard.get_id());
      record_lost_replica(record, shard.record->configuration(), shard.max_reported_epoch,
                          replica == nullptr ? 0 : replica->log().incarnation());
    }
  }
  return decision;
}

Decision plan_lost_node_cleanup(const ClusterModel& model) {
  for (const auto& [name, state] : model.members) {
    if (!state.is_lost()) {
      continue;
    }
    if (has_caught_up(model, state)) {
      return plan_lost_flag(state, false);
    }
    // A process that has run since the declaration has a disk that an erasure must reach.
    if (!model.is_node_gone(state)) {
      continue;
    }
    if (Result<Decision> removal = plan_node_removal(model, name)) {
      return std::move(*removal);
    }
  }
  return {};
}

}  // namespace driftless
