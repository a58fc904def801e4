// The coordinator's changes to the records in etcd.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/coordinator/coordinator.h"
#include "controller/planning/lost_nodes.h"
#include "controller/planning/node_table.h"
#include "controller/planning/shard_planning.h"
#include "controller/planning/upgrade_plan.h"
#include "replication/configuration.h"
#include "replication/planner.h"
#include "replication/readers.h"

namespace driftless {
namespace {

// When a whole cluster starts, waiting for a slow node's replicas saves the epochs that would admit them.
constexpr Duration kStartTimeout = std::chrono::seconds(2);
// Of the checks that read every shard.
constexpr Duration kPeriodicInterval = std::chrono::milliseconds(100);
constexpr Duration kCommitRecordInterval = std::chrono::milliseconds(500);

// A replica that has caught up with the log may still be loading its model or its vectors. Writes wait for
// the activation of an epoch, so a replica that current has already removed does not count.
bool removes_last_searchable_replica(const proto::ShardRoute& route, const proto::ShardConfiguration& current,
                                     const proto::ShardConfiguration& next) {
  const auto has_searchable_member = [&](const proto::ShardConfiguration& configuration) {
    return std::ranges::any_of(route.replicas(), [&](const proto::ReplicaRoute& replica) {
      return is_searchable(replica) && find_member(configuration.members(), replica.node()) != nullptr;
    });
  };
  return has_searchable_member(current) && !has_searchable_member(next);
}

// Whether writes wait for a member that next removes. No other epoch would then evict it.
bool removes_stalled_member(const proto::ShardConfiguration& current, const ReplicaReports& reports,
                            const proto::ShardConfiguration& next) {
  const auto primary = reports.find(current.primary());
  return primary != reports.end() && primary->second.epoch() == current.epoch() &&
         std::ranges::any_of(primary->second.stalled_nodes(), [&](const std::string& node) {
           return find_member(next.members(), node) == nullptr;
         });
}

void set_blocked_reason(ShardState& shard, std::string reason) {
  if (!reason.empty() && reason != shard.blocked_reason) {
    spdlog::info("shard {}: {}", to_underlying(shard.get_id()), reason);
  }
  shard.blocked_reason = std::move(reason);
}

}  // namespace

Decision Coordinator::plan_decision() {
  has_unplanned_changes_ = false;
  Decision decision;
  // A shard's record may name only nodes whose records are stored, so registrations commit by themselves.
  plan_registrations(decision);
  if (decision.get_record_count() > 0 || is_warming_up_) {
    return decision;
  }
  if (recovery_.has_lost_decisions()) {
    return recovery_.plan_recovery(model_);
  }
  update_repair_grants();
  decision = plan_periodic_decision();
  if (decision.get_record_count() == 0) {
    decision = plan_splits();
  }
  return decision.get_record_count() > 0 ? decision : plan_urgent_decision();
}

Decision Coordinator::plan_periodic_decision() {
  if (model_.observed_time < next_periodic_time_) {
    return {};
  }
  next_periodic_time_ = model_.observed_time + kPeriodicInterval;
  Decision decision = plan_upgrade_step(model_);
  if (decision.get_record_count() == 0) {
    decision = plan_lost_node_cleanup(model_);
  }
  return decision.get_record_count() > 0 ? decision : move_planner_.plan_replica_moves(model_);
}

Decision Coordinator::plan_urgent_decision() {
  Decision decision;
  proto::ClusterRecord cluster = model_.cluster;
  if (cluster.initial_nodes().empty()) {
    const std::vector<std::string> nodes = choose_initial_nodes();
    cluster.mutable_initial_nodes()->Assign(nodes.begin(), nodes.end());
  } else {
    plan_commit_record(decision);
    update_floors();
    plan_shards(decision);
    update_floors();
  }
  cluster.set_drift_alarm_count(cluster.drift_alarm_count() + incidents_.plan_writes(decision));
  if (cluster.SerializeAsString() != model_.cluster.SerializeAsString()) {
    *decision.written.emplace_back().mutable_cluster() = std::move(cluster);
  }
  return decision;
}

void Coordinator::plan_registrations(Decision& decision) const {
  for (const auto& [name, state] : model_.members) {
    const auto is_outdated = [&member = state.member](const auto& record) {
      return !record || record->address() != member.address() || record->zone() != member.zone() ||
             record->release().SerializeAsString() != member.release().SerializeAsString();
    };
    if (state.is_node() && is_outdated(state.record) && decision.has_capacity()) {
      proto::NodeRecord& record = *decision.written.emplace_back().mutable_node();
      record = state.record.value_or(proto::NodeRecord());
      record.set_name(name);
      record.set_address(state.member.address());
      record.set_zone(state.member.zone());
      *record.mutable_release() = state.member.release();
    }
    if (!state.is_node() && is_outdated(state.member_record) && decision.has_capacity()) {
      proto::Member& record = *decision.written.emplace_back().mutable_member() = state.member;
      record.clear_is_alive();
    }
  }
}

std::vector<std::string> Coordinator::choose_initial_nodes() const {
  std::vector<std::string> nodes;
  for (const auto& [name, state] : model_.members) {
    if (state.is_node() && state.is_reporting()) {
      nodes.push_back(name);
    }
  }
  if (nodes.size() < std::max<size_t>(options_.initial_node_count, model_.cluster.replica_count())) {
    return {};
  }
  std::ranges::sort(nodes, NodeNameOrder());
  return nodes;
}

void Coordinator::plan_commit_record(Decision& decision) {
  if (model_.observed_time < next_commit_record_time_ || !std::exchange(has_unrecorded_commits_, false)) {
    return;
  }
  next_commit_record_time_ = model_.observed_time + kCommitRecordInterval;
  proto::CommitRecord& record = *decision.written.emplace_back().mutable_commits();
  for (const ShardState& shard : model_.shards) {
    *record.add_points() = encode_log_point(shard.committed);
  }
}

void Coordinator::plan_shards(Decision& decision) {
  // One record of the capacity is left for the cluster record.
  for (auto shard = unplanned_shards_.begin();
       shard != unplanned_shards_.end() && decision.has_capacity(2);) {
    shard = plan_shard(*shard, decision) ? unplanned_shards_.erase(shard) : std::next(shard);
  }
}

bool Coordinator::plan_placement(ShardId shard, Decision& decision) {
  ShardState& state = model_.get_shard(shard);
  set_blocked_reason(state, check_earlier_placement(model_, state));
  if (!state.blocked_reason.empty()) {
    return false;
  }
  if (initial_placement_.empty()) {
    initial_placement_ = plan_initial_placement(model_);
  }
  std::vector<std::string> nodes = initial_placement_[to_underlying(shard) % initial_placement_.size()];
  // A child lacks its record only after a restore of etcd. The initial nodes may have been removed since.
  if (const std::optional<ShardId> parent = model_.shard_map.find_parent(shard)) {
    if (const std::optional<proto::ShardRecord>& parent_record = model_.get_shard(*parent).record) {
      nodes.assign(parent_record->desired_nodes().begin(), parent_record->desired_nodes().end());
    }
  }
  proto::ShardRecord& record = *decision.written.emplace_back().mutable_shard();
  *record.mutable_configuration() = create_initial_configuration(shard, nodes);
  record.mutable_desired_nodes()->Assign(nodes.begin(), nodes.end());
  return true;
}

bool Coordinator::plan_shard(ShardId shard, Decision& decision) {
  ShardState& state = model_.get_shard(shard);
  if (!state.record) {
    return state.is_removed || plan_placement(shard, decision);
  }

  const proto::ShardConfiguration& configuration = state.record->configuration();
  const ReplicaReports reports = collect_replica_reports(model_, state);
  const auto is_starting = [&](const proto::ShardMember& member) {
    return model_.is_alive(member.node()) && !reports.contains(member.node());
  };
  if (model_.observed_time < state.start_deadline &&
      std::ranges::any_of(configuration.members(), is_starting) &&
      std::ranges::none_of(state.route.replicas(), &proto::ReplicaRoute::is_serving)) {
    return false;
  }

  const auto& desired_nodes = state.record->desired_nodes();
  state.is_activation_uncertain |= has_later_epoch(state);
  ShardPlan plan = plan_shard_configuration(model_, state, reports);
  if (model_.has_floor(shard)) {
    model_.floors.record_plan(shard, plan);
  }
  if (plan.is_recovery) {
    state.recovery_start_time = state.recovery_start_time.value_or(model_.observed_time);
    if (std::string reason = check_recovery_witnesses(model_, state, reports, options_.recovery_delay);
        !reason.empty()) {
      set_blocked_reason(state, std::move(reason));
      state.awaited_nodes.clear();
      return false;
    }
  }
  // A shard with one replica has no failover, so its move gives up no searchable source.
  if (plan.configuration &&
      removes_last_searchable_replica(state.route, configuration, *plan.configuration) &&
      (model_.cluster.replica_count() == 1 ||
       !removes_stalled_member(configuration, reports, *plan.configuration))) {
    return false;
  }
  if (plan.configuration) {
    if (plan.configuration->epoch() != configuration.epoch()) {
      plan.configuration->set_epoch(
          std::max(plan.configuration->epoch(), to_underlying(compute_epoch_floor(model_, state))));
    }
    decision.log_lines.push_back(fmt::format("shard {}: {}", to_underlying(shard), plan.reason));
    proto::ShardRecord& record = *decision.written.emplace_back().mutable_shard();
    *record.mutable_configuration() = std::move(*plan.configuration);
    *record.mutable_desired_nodes() = desired_nodes;
    plan.reason.clear();
  }
  state.awaited_nodes =
      plan.reason.empty() ? std::vector<std::string>() : list_awaited_nodes(model_, state, reports);
  set_blocked_reason(state, std::move(plan.reason));
  return true;
}

void Coordinator::apply_decision(const Decision& decision) {
  for (const std::string& line : decision.log_lines) {
    spdlog::info("{}", line);
  }
  for (const proto::StoredRecord& record : decision.written) {
    apply_record(record, decision.is_recovery);
  }
  for (const proto::StoredRecord& record : decision.deleted) {
    if (record.has_incident()) {
      incidents_.apply_deletion(record.incident());
    } else if (record.has_node()) {
      erase_member(record.node().name());
    } else if (record.has_member()) {
      erase_member(record.member().name());
    }
  }
  recovery_.discard_recovered(model_);
  has_unplanned_changes_ = true;
}

// A member that has not reported in this tenure keeps its liveness until the failure timeout.
MemberState& Coordinator::add_unreported_member(const proto::Member& member) {
  MemberState& state = model_.members[member.name()];
  if (state.member_version == 0) {
    state.member = member;
    last_member_version_ = state.member_version = ++view_version_;
    state.last_heartbeat_time = model_.observed_time;
  }
  return state;
}

MemberState& Coordinator::add_node(const proto::NodeRecord& record) {
  proto::Member member;
  member.set_name(record.name());
  member.set_address(record.address());
  member.set_zone(record.zone());
  if (!record.release().name().empty()) {
    *member.mutable_release() = record.release();
  }
  member.set_is_alive(!record.address().empty());
  return add_unreported_member(member);
}

void Coordinator::apply_record(const proto::StoredRecord& record, bool is_inherited) {
  if (record.has_cluster()) {
    const bool have_settings_changed =
        model_.shards.empty() || record.cluster().cluster_version() != model_.cluster.cluster_version() ||
        record.cluster().shard_map().version() != model_.cluster.shard_map().version() ||
        record.cluster().spaces().SerializeAsString() != model_.cluster.spaces().SerializeAsString();
    model_.cluster = record.cluster();
    apply_shard_map(decode_shard_map(model_.cluster.shard_map(), model_.cluster.shard_count()));
    if (have_settings_changed) {
      model_.settings_version = ++view_version_;
      model_.settings_change_time = model_.observed_time;
      for (const ShardId shard : model_.list_shard_ids()) {
        handle_shard_change(shard);
      }
      prompt_members();
    }
  } else if (record.has_node()) {
    MemberState& state = add_node(record.node());
    state.record = record.node();
    for (const auto& [shard, version] : state.assignment_versions) {
      handle_shard_change(shard);
    }
  } else if (record.has_member()) {
    add_unreported_member(record.member()).member_record = record.member();
    prompted_members_.insert(record.member().name());
  } else if (record.has_shard() && !model_.has_shard(record.shard().configuration().shard())) {
    obsolete_records_.insert(ShardId{record.shard().configuration().shard()});
  } else if (record.has_shard()) {
    const proto::ShardConfiguration& configuration = record.shard().configuration();
    ShardState& state = model_.shards.at(configuration.shard());
    track_inheritance(state, configuration, is_inherited || (!state.record && options_.is_cluster_inherited));
    model_.floors.record_owed_floor(ShardId{configuration.shard()}, get_owed_floor(configuration));
    if (configuration.activated().epoch() !=
        (state.record ? state.record->configuration().activated().epoch() : 0)) {
      activations_.erase(std::exchange(state.activation_version, ++view_version_));
      activations_[view_version_] = ShardId{configuration.shard()};
      // Not earlier, or replicas that keep restarting would extend the recovery delay forever.
      state.recovery_start_time.reset();
    }
    if (!std::exchange(state.record, record.shard())) {
      state.start_deadline = model_.observed_time + kStartTimeout;
    }
    std::ranges::move(list_hosting_nodes(configuration),
                      std::inserter(state.subscribers, state.subscribers.end()));
    if (!configuration.forked_node().empty()) {
      state.subscribers.insert(configuration.forked_node());
    }
    for (const std::string& node : state.subscribers) {
      // Its record is missing if etcd was restored to before its registration.
      proto::NodeRecord unregistered_node;
      unregistered_node.set_name(node);
      add_node(unregistered_node);
      publish_assignment(ShardId{configuration.shard()}, node);
    }
    handle_shard_change(ShardId{configuration.shard()});
  } else if (record.has_incident()) {
    incidents_.apply_write(record.incident());
  } else if (record.has_commits()) {
    for (int shard = 0; shard < record.commits().points_size(); ++shard) {
      LogPoint& committed = model_.shards.at(shard).committed;
      committed = std::max(committed, decode_log_point(record.commits().points(shard)));
    }
  }
}

}  // namespace driftless
