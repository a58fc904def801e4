#include "controller/coordinator/state_report.h"

#include <fmt/format.h>

#include "common/json.h"
#include "controller/coordinator/upgrade_progress.h"
#include "controller/planning/node_reachability.h"
#include "controller/planning/node_removal.h"
#include "controller/planning/release_upgrade.h"
#include "controller/planning/shard_splits.h"
#include "controller/planning/upgrade_plan.h"
#include "membership/cluster_state.h"
#include "replication/planner.h"
#include "replication/restore_state.h"

namespace driftless {
namespace {

namespace json = boost::json;

ClusterView build_view(const Coordinator& coordinator) {
  ClusterView view{.settings = coordinator.get_settings(proto::ROLE_GATEWAY),
                   .shard_map = coordinator.get_model().shard_map};
  for (const auto& [name, state] : coordinator.get_model().members) {
    view.members[name] = state.member;
  }
  for (const ShardState& shard : coordinator.get_model().shards) {
    for (proto::ReplicaRoute& replica : *view.routes.emplace_back(shard.route).mutable_replicas()) {
      if (is_searchable(replica) &&
          coordinator.is_unconfirmed_node(coordinator.get_model().members.at(replica.node()))) {
        replica.set_state(proto::REPLICA_UNVERIFIED);
      }
    }
  }
  return view;
}

// Groups the shards and processes by the space that their embedders were measured to be in.
json::array format_fingerprints(const ClusterModel& model) {
  struct Group {
    std::set<uint32_t> shards;
    std::set<std::string> processes;
  };
  const uint64_t reference = model.cluster.spaces().active().space();
  std::map<uint64_t, Group> groups;
  for (const ShardState& shard : model.list_shards()) {
    for (const proto::ReplicaRoute& replica : shard.route.replicas()) {
      groups[replica.measured_space()].shards.insert(shard.route.shard());
    }
  }
  for (const auto& [name, state] : model.members) {
    const proto::SpaceReport* report = find_space_report(state.embedder.spaces(), reference);
    if (report != nullptr && state.member.is_alive()) {
      groups[report->measured_space()].processes.insert(name);
    }
  }
  groups.erase(0);
  json::array fingerprints;
  for (const auto& [space, group] : groups) {
    fingerprints.push_back(json::object{{"space", format_optional_space(space)},
                                        {"is_reference", space == reference},
                                        {"shards", json::value_from(group.shards)},
                                        {"processes", json::value_from(group.processes)}});
  }
  return fingerprints;
}

json::object format_progress(const proto::SpaceReport& report) {
  return {{"remaining_count", report.remaining_count()},
          {"total_count", report.total_count()},
          {"progress", report.progress()},
          {"remaining_seconds", report.remaining_seconds()}};
}

void add_shard_details(const ClusterModel& model, const ShardState& shard, json::object& details) {
  details["passage_count"] = shard.passage_count;
  details["searchable"] = shard.can_answer_searches();
  if (!shard.blocked_reason.empty()) {
    details["blocked_reason"] = shard.blocked_reason;
  }
  if (!shard.awaited_nodes.empty()) {
    details["unblock_command"] =
        fmt::format("driftless nodes remove {} --lost", fmt::join(shard.awaited_nodes, " "));
  }
  for (int index = 0; index < shard.route.replicas_size(); ++index) {
    const proto::ReplicaRoute& replica = shard.route.replicas(index);
    const proto::ReplicaStatus* status = model.find_replica(replica.node(), shard.get_id());
    if (status != nullptr && status->is_disputed() && !shard.can_answer_searches()) {
      details.emplace(
          "blocked_reason",
          "its replicas hold different passages, and no majority of them agrees: start the missing "
          "replicas, or stop the node with the wrong data and move its database/ elsewhere");
    }
    const proto::SpaceReport* report =
        status == nullptr
            ? nullptr
            : find_space_report(status->vectors().spaces(), model.cluster.spaces().active().space());
    if (report != nullptr && !is_verified(report)) {
      json::object repair = format_progress(*report);
      repair["is_waiting_for_grant"] =
          status->vectors().needs_repair_grant() && !shard.repair_grants.contains(replica.node());
      details["replicas"].at(index).as_object()["repair"] = std::move(repair);
    }
  }
  if (const std::vector<std::string> nodes = list_nodes_with_unrepaired_texts(model, shard); !nodes.empty()) {
    details["nodes_with_unrepaired_texts"] = json::value_from(nodes);
  }
  if (has_unfinished_restore(model, shard)) {
    details.emplace("blocked_reason", kUnfinishedRestoreMessage);
    details["searchable"] = false;
  }
  if (const Status status = shard.check_copy_count(model.cluster.replica_count()); !status) {
    details.emplace("blocked_reason", status.error().message);
  }
}

void add_node_details(const ClusterModel& model, Duration rebuild_timeout, json::array& nodes) {
  std::map<std::string, size_t> replica_counts = count_hosted_replicas(model);
  for (json::value& node : nodes) {
    const std::string name(node.at("name").as_string());
    const auto& record = model.members.at(name).record;
    node.as_object()["draining"] = record && record->is_draining();
    node.as_object()["lost"] = record && record->is_lost();
    node.as_object()["replica_count"] = replica_counts[name];
    if (record && record->is_draining() && replica_counts[name] > 0) {
      if (const std::string reason = describe_blocked_drain(model, name, rebuild_timeout); !reason.empty()) {
        node.as_object()["blocked_reason"] = reason;
      }
    }
  }
}

json::array format_zones(const Coordinator& coordinator) {
  json::array zones;
  for (const auto& [zone, risk] :
       assess_zone_risks(coordinator.get_model(), coordinator.get_etcd_members())) {
    const std::vector<std::string> problems = risk.list_problems();
    zones.push_back(json::object{{"name", zone},
                                 {"node_count", risk.node_count},
                                 {"loss_survivable", problems.empty()},
                                 {"problems", json::value_from(problems)}});
  }
  return zones;
}

json::array format_etcd_members(const Coordinator& coordinator) {
  json::array members;
  for (const EtcdMemberState& member : coordinator.get_etcd_members()) {
    members.push_back(json::object{{"name", member.url}, {"alive", member.is_alive}});
  }
  return members;
}

json::value format_upgrade(const ClusterModel& model) {
  const UpgradeProgress upgrade = check_upgrade(model);
  if (upgrade.stage.empty()) {
    return nullptr;
  }
  const BuildProgress build = compute_build_progress(model);
  return json::object{{"stage", upgrade.stage},
                      {"waiting_for", upgrade.waiting_for},
                      {"ready_replica_count", build.ready_count},
                      {"replica_count", build.replica_count},
                      {"progress", build.progress},
                      {"remaining_seconds", build.remaining_seconds}};
}

json::value format_split(const ClusterModel& model) {
  if (!is_splitting(model)) {
    return nullptr;
  }
  const SplitCounts& counts = model.shard_map.get_split_counts();
  const uint32_t initial_count = model.cluster.shard_count();
  return json::object{
      {"shard_count", initial_count + counts.switched},
      {"target_shard_count", std::max(model.cluster.target_shard_count(), initial_count + counts.started)},
      {"waiting_for", plan_split_step(model).waiting_for}};
}

json::value format_release_upgrade(const ClusterModel& model) {
  const ReleaseUpgrade upgrade = assess_release_upgrade(model);
  if (upgrade.target_version == get_recorded_version(model.cluster)) {
    return nullptr;
  }
  return json::object{{"target_cluster_version",
                       upgrade.outdated_members.empty() ? upgrade.common_version : upgrade.target_version},
                      {"outdated_members", json::value_from(upgrade.outdated_members)}};
}

json::value format_last_upgrade(const proto::ClusterRecord& cluster) {
  if (!cluster.has_last_upgrade()) {
    return nullptr;
  }
  const proto::UpgradeOutcome& outcome = cluster.last_upgrade();
  return json::object{{"space", format_optional_space(outcome.space())},
                      {"outcome", outcome.is_aborted() ? "aborted" : "completed"},
                      {"finished_unix_ms", outcome.finished_unix_ms()}};
}

std::string find_pending_shard_condition(const ClusterModel& model, const ShardState& shard) {
  if (!shard.record) {
    return "is not placed";
  }
  const proto::ShardConfiguration& configuration = shard.record->configuration();
  for (const proto::ReplicaRoute& replica : shard.route.replicas()) {
    if (!is_searchable(replica)) {
      return fmt::format("is {} on {}", get_state_name(replica), replica.node());
    }
    if (model.find_replica(replica.node(), ShardId{configuration.shard()})->log().activated_epoch() !=
        configuration.epoch()) {
      return fmt::format("is activating epoch {} on {}", configuration.epoch(), replica.node());
    }
  }
  if (!is_converged(configuration, list_preferred_nodes(model, shard))) {
    return "is changing its members or its primary";
  }
  return {};
}

std::string find_pending_condition(const Coordinator& coordinator) {
  const ClusterModel& model = coordinator.get_model();
  if (model.cluster.initial_nodes().empty()) {
    return "not all initial nodes have registered";
  }
  for (const ShardState& shard : model.list_shards()) {
    if (const std::string condition = find_pending_shard_condition(model, shard); !condition.empty()) {
      return fmt::format("shard {} {}", shard.route.shard(), condition);
    }
  }
  if (is_splitting(model)) {
    return "shards are being split";
  }
  if (coordinator.has_pending_moves()) {
    return "replicas are about to move";
  }
  for (const auto& [name, state] : model.members) {
    if (state.is_node() && state.member.is_alive() && !state.record) {
      return fmt::format("{} is registering", name);
    }
    if (state.member.is_alive() && (state.round != coordinator.get_round() ||
                                    state.applied_view_version != coordinator.get_view_version())) {
      return fmt::format("{} has not confirmed the current state", name);
    }
  }
  return {};
}

}  // namespace

bool has_unfinished_restore(const ClusterModel& model, const ShardState& shard) {
  return std::ranges::any_of(shard.route.replicas(), [&](const proto::ReplicaRoute& replica) {
    const proto::ReplicaStatus* status = model.find_replica(replica.node(), shard.get_id());
    return status != nullptr && status->has_unfinished_restore() && replica.is_serving();
  });
}

std::vector<std::string> list_nodes_with_unrepaired_texts(const ClusterModel& model,
                                                          const ShardState& shard) {
  std::vector<std::string> nodes;
  for (const proto::ReplicaRoute& replica : shard.route.replicas()) {
    const proto::ReplicaStatus* status = model.find_replica(replica.node(), shard.get_id());
    if (status != nullptr && status->vectors().has_unrepaired_texts()) {
      nodes.push_back(replica.node());
    }
  }
  return nodes;
}

proto::ClusterStateResponse report_cluster_state(const Coordinator& coordinator,
                                                 std::string_view controller_name) {
  const ClusterModel& model = coordinator.get_model();
  json::object state = format_cluster_state(build_view(coordinator), model.compute_totals());
  state["active_controller"] = controller_name;
  state["fingerprints"] = format_fingerprints(model);
  for (const char* list : {"shards", "auxiliary_shards"}) {
    for (json::value& shard : state[list].as_array()) {
      add_shard_details(model, model.shards[shard.at("shard").to_number<size_t>()], shard.as_object());
    }
  }
  state["split"] = format_split(model);
  add_node_details(model, coordinator.get_options().rebuild_timeout, state["nodes"].as_array());
  state["shortages"] = json::value_from(coordinator.list_shortages());
  state["etcd_members"] = format_etcd_members(coordinator);
  state["etcd_alarms"] = json::value_from(coordinator.get_etcd_alarms());
  state["zones"] = format_zones(coordinator);
  state["upgrade"] = format_upgrade(model);
  state["release_upgrade"] = format_release_upgrade(model);
  state["last_upgrade"] = format_last_upgrade(model.cluster);
  proto::ClusterStateResponse response;
  response.set_json(json::serialize(state));
  response.set_pending_condition(find_pending_condition(coordinator));
  return response;
}

}  // namespace driftless
