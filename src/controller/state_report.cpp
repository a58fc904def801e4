#include "controller/state_report.h"

#include "common/json.h"
#include "metadata/cluster_state.h"
#include "replication/planner.h"

namespace driftless {
namespace {

namespace json = boost::json;

ClusterView build_view(const Coordinator& coordinator) {
  ClusterView view{.settings = coordinator.get_settings()};
  for (const auto& [name, state] : coordinator.get_model().members) {
    view.members[name] = state.member;
  }
  for (const ShardState& shard : coordinator.get_model().shards) {
    view.routes.push_back(shard.route);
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
  for (const ShardState& shard : model.shards) {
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

std::string find_pending_shard_condition(const ClusterModel& model, const ShardState& shard) {
  if (!shard.record) {
    return "is not placed";
  }
  const proto::ShardConfiguration& configuration = shard.record->configuration();
  for (const proto::ReplicaRoute& replica : shard.route.replicas()) {
    if (!is_searchable(replica)) {
      return fmt::format("is {} on {}",
                         replica.is_reachable() ? get_state_name(replica.state()) : "unreachable",
                         replica.node());
    }
    if (model.find_replica(replica.node(), configuration.shard())->log().activated_epoch() !=
        configuration.epoch()) {
      return fmt::format("is activating epoch {} on {}", configuration.epoch(), replica.node());
    }
  }
  const auto& desired_nodes = shard.record->desired_nodes();
  if (!is_converged(configuration, {desired_nodes.begin(), desired_nodes.end()})) {
    return "is changing its members or its primary";
  }
  return {};
}

std::string find_pending_condition(const Coordinator& coordinator) {
  const ClusterModel& model = coordinator.get_model();
  if (model.cluster.initial_nodes().empty()) {
    return "not all initial nodes have registered";
  }
  for (const ShardState& shard : model.shards) {
    if (const std::string condition = find_pending_shard_condition(model, shard); !condition.empty()) {
      return fmt::format("shard {} {}", shard.route.shard(), condition);
    }
  }
  for (const auto& [name, state] : model.members) {
    if (state.member.is_alive() && (state.round != coordinator.get_round() ||
                                    state.applied_view_version != coordinator.get_view_version())) {
      return fmt::format("{} has not confirmed the current state", name);
    }
  }
  return {};
}

}  // namespace

proto::ClusterStateResponse report_cluster_state(const Coordinator& coordinator,
                                                 std::string_view controller_name) {
  const ClusterModel& model = coordinator.get_model();
  json::object state = format_cluster_state(build_view(coordinator), model.compute_totals());
  state["active_controller"] = controller_name;
  state["fingerprints"] = format_fingerprints(model);
  for (size_t shard = 0; shard < model.shards.size(); ++shard) {
    json::object& details = state["shards"].at(shard).as_object();
    details["passage_count"] = model.shards[shard].passage_count;
    if (!model.shards[shard].blocked_reason.empty()) {
      details["blocked_reason"] = model.shards[shard].blocked_reason;
    }
  }
  proto::ClusterStateResponse response;
  response.set_json(json::serialize(state));
  response.set_pending_condition(find_pending_condition(coordinator));
  return response;
}

}  // namespace driftless
