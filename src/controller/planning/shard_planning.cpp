#include "controller/planning/shard_planning.h"

#include <algorithm>
#include <ranges>

#include "controller/planning/lost_nodes.h"
#include "controller/planning/node_reachability.h"
#include "controller/planning/restore_recovery.h"
#include "controller/planning/slow_members.h"
#include "replication/configuration.h"
#include "replication/log_survey.h"
#include "replication/readers.h"

namespace driftless {
namespace {

ShardEvidence collect_evidence(const ClusterModel& model, const ShardState& shard,
                               const ReplicaReports& reports) {
  ShardEvidence evidence{
      .history = shard.is_activation_uncertain ? ActivationHistory::kUncertain : ActivationHistory::kComplete,
      .committed = shard.committed,
      .max_known_epoch = shard.max_reported_epoch,
      .dropped_commit = shard.dropped_commit};
  if (model.has_floor(shard.get_id())) {
    evidence.floor = model.floors.get_evidence(shard.get_id());
  }
  for (const std::string& node : shard.subscribers) {
    const MemberState& state = model.members.at(node);
    const auto report = reports.find(node);
    if (state.record &&
        is_replica_lost(*state.record, shard.record->configuration(),
                        report == reports.end() ? LogPoint{} : decode_log_point(report->second.applied()))) {
      evidence.lost_nodes.push_back(node);
    }
    if (const auto log = state.closed_logs.find(shard.get_id());
        log != state.closed_logs.end() && state.member.is_alive()) {
      evidence.closed_logs[node] = log->second;
    }
    evidence.has_corrupt_member |= state.has_corrupt_database && !reports.contains(node) &&
                                   find_member(shard.record->configuration().members(), node) != nullptr;
  }
  return evidence;
}

// Plans as if the operator had just declared assumed_lost_nodes lost.
// Whether the shard is a child without an activation, whose parent still takes the writes. Whatever an
// earlier epoch of it may have stored is then a copy.
bool is_unstarted_child(const ClusterModel& model, const ShardState& shard) {
  if (shard.record->configuration().activated().epoch() != 0 ||
      !model.shard_map.is_pending_child(shard.get_id())) {
    return false;
  }
  const ShardState& parent = model.get_shard(model.shard_map.find_parent(shard.get_id()).value());
  const proto::ReplicaStatus* primary = model.find_replica(parent.route.primary(), parent.get_id());
  return parent.has_serving_majority() && primary != nullptr &&
         primary->split().stage() < proto::SPLIT_SEALED;
}

ShardPlan plan_with_evidence(const ClusterModel& model, const ShardState& shard,
                             const ReplicaReports& reports,
                             const std::vector<std::string>& assumed_lost_nodes) {
  ShardEvidence evidence = collect_evidence(model, shard, reports);
  // An unconfirmed declaration counts only once the reports have shown that the configuration is current.
  std::vector<std::string> confirmed_nodes = assumed_lost_nodes;
  std::ranges::copy_if(
      evidence.lost_nodes, std::back_inserter(confirmed_nodes),
      [&](const std::string& node) { return is_loss_confirmed(model, model.members.at(node)); });
  evidence.lost_nodes.insert(evidence.lost_nodes.end(), assumed_lost_nodes.begin(), assumed_lost_nodes.end());
  std::string reason =
      is_unstarted_child(model, shard) ? "" : check_unconfirmed_configuration(shard, confirmed_nodes);
  if (reason.empty()) {
    reason = check_stale_configuration(shard, reports, confirmed_nodes);
  }
  if (!reason.empty()) {
    return {.reason = std::move(reason)};
  }
  return plan_configuration(shard.record->configuration(), reports, list_preferred_nodes(model, shard),
                            evidence);
}

}  // namespace

ReplicaReports collect_replica_reports(const ClusterModel& model, const ShardState& shard) {
  ReplicaReports reports;
  for (const std::string& node : shard.subscribers) {
    if (const proto::ReplicaStatus* status = model.find_replica(node, shard.get_id())) {
      reports[node] = status->log();
    }
  }
  return reports;
}

ShardPlan plan_shard_configuration(const ClusterModel& model, const ShardState& shard,
                                   const ReplicaReports& reports) {
  return plan_with_evidence(model, shard, mark_slow_members(model, shard, reports), {});
}

std::string check_recovery_witnesses(const ClusterModel& model, const ShardState& shard,
                                     const ReplicaReports& reports, Duration recovery_delay) {
  const Duration start_time = shard.recovery_start_time.value_or(model.observed_time);
  for (const std::string& node : list_serving_nodes(shard.record->configuration())) {
    if (model.observed_time < start_time + recovery_delay && !reports.contains(node) &&
        !model.is_node_gone(model.members.at(node))) {
      return fmt::format("waiting up to {} s for {}, which may hold later writes than the restarted replicas",
                         recovery_delay / std::chrono::seconds(1), node);
    }
  }
  for (const auto& [name, state] : model.members) {
    if (state.member.role() == proto::ROLE_GATEWAY && state.member.is_alive() &&
        (state.sequence == 0 || state.last_heartbeat_time < start_time)) {
      return fmt::format("waiting for {} to report the writes that it has acknowledged", name);
    }
  }
  return {};
}

std::vector<std::string> list_awaited_nodes(const ClusterModel& model, const ShardState& shard,
                                            const ReplicaReports& reports) {
  const auto ends_wait = [&](const std::vector<std::string>& nodes) {
    return plan_with_evidence(model, shard, reports, nodes).configuration.has_value();
  };
  std::vector<std::string> nodes;
  std::ranges::copy_if(shard.subscribers, std::back_inserter(nodes), [&](const std::string& node) {
    return !reports.contains(node) || node == shard.record->configuration().forked_node();
  });
  // These come last, so that the result prefers a disk that is known to be gone to one that may return.
  const ShardEvidence evidence = collect_evidence(model, shard, reports);
  const LogSurvey survey(shard.record->configuration(), reports, evidence);
  const std::vector<proto::ShardMember> readers =
      list_uninformed_readers(shard.record->configuration(), reports);
  for (const std::string& node : reports | std::views::keys) {
    if (survey.is_replaced(node) || std::ranges::any_of(readers, [&](const proto::ShardMember& reader) {
          return reader.node() == node && survey.is_clone_awaited(reader);
        })) {
      nodes.push_back(node);
    }
  }
  if (!ends_wait(nodes)) {
    return {};
  }
  for (const std::string& node : std::vector(nodes)) {
    std::vector<std::string> other_nodes = nodes;
    std::erase(other_nodes, node);
    if (ends_wait(other_nodes)) {
      nodes = std::move(other_nodes);
    }
  }
  std::ranges::sort(nodes);
  return nodes;
}

}  // namespace driftless
