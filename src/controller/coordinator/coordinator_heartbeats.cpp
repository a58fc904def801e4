// The coordinator's side of the heartbeat protocol.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/coordinator/coordinator.h"
#include "controller/planning/release_upgrade.h"
#include "controller/planning/replica_health.h"
#include "replication/configuration.h"

namespace driftless {

Status Coordinator::check_sender(const proto::HeartbeatRequest& request) const {
  const std::string& name = request.member().name();
  if (name.empty() || request.member().address().empty() || !request.member().is_alive()) {
    return make_error(ErrorCode::kInvalidArgument, "a heartbeat needs member.name, address and is_alive");
  }
  if (!request.cluster_id().empty() && request.cluster_id() != model_.cluster.cluster_id()) {
    return make_error(ErrorCode::kConflict, "the data directory of {} belongs to cluster {}, but this is {}",
                      name, request.cluster_id(), model_.cluster.cluster_id());
  }
  DRIFTLESS_RETURN_IF_ERROR(check_member_release(model_, request));
  const auto found = model_.members.find(name);
  if (found == model_.members.end()) {
    return {};
  }
  const MemberState& known = found->second;
  if (known.member.role() != request.member().role() ||
      (known.member.is_alive() && request.incarnation() == known.superseded_incarnation)) {
    return make_error(ErrorCode::kConflict, "the name {} is in use by the process at {}", name,
                      known.member.address());
  }
  if (request.incarnation() == known.incarnation && request.sequence() <= known.sequence) {
    return make_error(ErrorCode::kConflict, "heartbeat {} of {} arrived after heartbeat {}",
                      request.sequence(), name, known.sequence);
  }
  return {};
}

Result<proto::HeartbeatResponse> Coordinator::handle_heartbeat(const proto::HeartbeatRequest& request) {
  DRIFTLESS_RETURN_IF_ERROR(check_sender(request));
  proto::HeartbeatResponse response;
  const auto known = model_.members.find(request.member().name());
  if (request.base_sequence() != 0 &&
      (known == model_.members.end() || known->second.incarnation != request.incarnation() ||
       known->second.sequence != request.base_sequence())) {
    response.set_needs_complete_report(true);
    return response;
  }

  MemberState& sender = model_.members[request.member().name()];
  if (const uint64_t id = request.report().oldest_file_operation_id();
      std::exchange(sender.file_operation_id, id) != id || sender.incarnation != request.incarnation()) {
    sender.file_operation_duration = {};
  }
  if (sender.incarnation != request.incarnation()) {
    sender.superseded_incarnation = std::exchange(sender.incarnation, request.incarnation());
  }
  sender.sequence = request.sequence();
  sender.round = request.round();
  if (std::exchange(sender.key_revision, request.key_revision()) != request.key_revision()) {
    key_revision_ = model_.compute_key_revision();
  }
  sender.applied_view_version = request.tenure() == model_.tenure ? request.view_version() : 0;
  sender.last_heartbeat_time = model_.observed_time;
  apply_known_decisions(request);
  apply_report(sender, request);
  if (sender.member.SerializeAsString() != request.member().SerializeAsString()) {
    update_member(sender, request.member());
  }
  apply_known_members(request);
  finish_warm_up();

  for (const proto::DriftIncident& incident : request.report().incidents()) {
    if (incidents_.submit_incident(incident)) {
      proto::IncidentReceipt& receipt = *response.add_stored_incidents();
      receipt.set_id(incident.id());
      receipt.set_revision(incident.revision());
    } else {
      has_unplanned_changes_ = true;
    }
  }
  // A view makes its receiver fetch the models, so an erasure has to know of the receiver by then.
  if (is_warming_up_ || recovery_.has_lost_decisions() || (!sender.is_node() && !sender.member_record)) {
    response.set_is_view_withheld(true);
    return response;
  }
  prompted_members_.erase(sender.member.name());
  if (sender.round != round_ && round_ != model_.tenure) {
    prompted_members_.insert(sender.member.name());
  }
  if (sender.applied_view_version != view_version_) {
    *response.mutable_update() = collect_update(sender);
  }
  if (sender.member.role() == proto::ROLE_GATEWAY) {
    *response.mutable_totals() = model_.compute_totals();
    // A split's writes wait until each gateway has confirmed the switch.
    if (const uint32_t count = model_.shard_map.get_split_counts().switched;
        model_.shard_map.has_unfinished_split() && count != 0) {
      has_unplanned_changes_ = true;
      if (sender.applied_view_version < model_.shards[count - 1].switch_version) {
        prompted_members_.insert(sender.member.name());
      }
    }
  }
  sender.has_rebuild_grant = request.report().has_suspect_tables() && may_grant_rebuild(model_, sender);
  response.set_has_rebuild_grant(sender.has_rebuild_grant);
  response.set_key_revision(key_revision_);
  return response;
}

void Coordinator::apply_known_decisions(const proto::HeartbeatRequest& request) {
  // The reports on the shards that etcd has lost are not sent again.
  if (const Result<ShardMap> known_map = ShardMap::decode(request.known_shard_map())) {
    add_shards(known_map->get_shard_id_limit());
  }
  recovery_.collect_lost_decisions(model_, request);
  const auto raise_epoch = [this](uint32_t number, Epoch epoch) {
    if (model_.has_shard(number) && epoch > model_.shards[number].max_reported_epoch) {
      model_.shards[number].max_reported_epoch = epoch;
      handle_shard_change(ShardId{number});
    }
  };
  for (const proto::ShardConfiguration& configuration : request.known_configurations()) {
    raise_epoch(configuration.shard(), Epoch{configuration.epoch()});
  }
  for (const auto& [number, log] : request.report().closed_logs()) {
    raise_epoch(number, Epoch{log.end().epoch()});
  }
  for (const auto& [number, point] : request.known_commits()) {
    raise_epoch(number, Epoch{point.epoch()});
    if (model_.has_shard(number)) {
      raise_committed_point(ShardId{number}, decode_log_point(point));
      if (ShardState& state = model_.shards[number];
          state.record && is_forked(state.record->configuration(), decode_log_point(point))) {
        state.dropped_commit = decode_log_point(point);
        handle_shard_change(ShardId{number});
      }
    }
  }
}

void Coordinator::apply_known_members(const proto::HeartbeatRequest& request) {
  // Earlier releases stored no gateway or controller, so a missing one is no sign of a restore of etcd.
  for (proto::Member member : list_missing_members(model_, request)) {
    if (member.role() != proto::ROLE_NODE) {
      member.set_is_alive(false);
      add_unreported_member(member);
      has_unplanned_changes_ = true;
    }
  }
  for (const proto::Member& gateway : request.known_gateways()) {
    const auto found = model_.members.find(gateway.name());
    if (is_warming_up_ && gateway.is_alive() && found != model_.members.end() &&
        found->second.member.role() == gateway.role() && found->second.sequence == 0 &&
        !found->second.member.is_alive()) {
      found->second.last_heartbeat_time = model_.observed_time;
      // The view may be older than a rollback of the gateway.
      proto::Member member = gateway;
      member.clear_release();
      if (found->second.member.has_release()) {
        *member.mutable_release() = found->second.member.release();
      }
      update_member(found->second, member);
    }
  }
}

void Coordinator::raise_committed_point(ShardId shard, LogPoint point) {
  ShardState& state = model_.get_shard(shard);
  if (point > state.committed) {
    state.committed = point;
    // etcd already has the last activation, in the shard's record.
    has_unrecorded_commits_ |= !state.record || point > get_activated_point(state.record->configuration());
  }
}

void Coordinator::apply_report(MemberState& sender, const proto::HeartbeatRequest& request) {
  sender.embedder = request.report().embedder();
  sender.probes = request.report().probes();
  sender.resources = request.report().resources();
  if (!request.report().is_opening_database()) {
    sender.stored_replica_count = request.report().stored_replica_count();
  }
  std::set<ShardId> changed_shards;
  std::map<ShardId, ClosedLog> closed_logs;
  for (const auto& [number, log] : request.report().closed_logs()) {
    if (model_.has_shard(number)) {
      closed_logs[ShardId{number}] = decode_closed_log(log);
    }
  }
  const bool have_logs_changed = std::exchange(sender.closed_logs, closed_logs) != closed_logs;
  if (const bool is_corrupt = request.report().has_corrupt_database();
      std::exchange(sender.has_corrupt_database, is_corrupt) != is_corrupt || have_logs_changed) {
    for (const auto& [shard, version] : sender.assignment_versions) {
      changed_shards.insert(shard);
    }
  }
  for (auto replica = sender.replicas.begin();
       request.base_sequence() == 0 && replica != sender.replicas.end();) {
    changed_shards.insert(replica->first);
    replica = sender.replicas.erase(replica);
    are_grants_stale_ |= has_repair_demand_;
  }
  for (const uint32_t number : request.closed_shards()) {
    if (const ShardId shard{number}; sender.replicas.erase(shard) > 0) {
      changed_shards.insert(shard);
      are_grants_stale_ |= has_repair_demand_;
    }
  }
  for (const proto::ReplicaStatus& status : request.report().replicas()) {
    const ShardId shard{status.log().shard()};
    if (!model_.has_shard(to_underlying(shard)) || !sender.is_node()) {
      continue;
    }
    const auto [entry, is_new] = sender.replicas.try_emplace(shard);
    proto::ReplicaStatus& stored = entry->second;
    ShardState& state = model_.get_shard(shard);
    raise_committed_point(shard, decode_log_point(status.log().applied()));
    // Under writes nearly every report differs only in these, which need neither a route nor a plan.
    if (status.log().has_applied()) {
      *stored.mutable_log()->mutable_applied() = status.log().applied();
    }
    stored.set_passage_count(status.passage_count());
    if (!is_new && stored.SerializeAsString() == status.SerializeAsString()) {
      model_.update_passage_count(shard);
      continue;
    }
    are_grants_stale_ |= stored.vectors().needs_repair_grant() != status.vectors().needs_repair_grant();
    stored = status;
    state.max_reported_epoch =
        std::max({state.max_reported_epoch, Epoch{status.log().epoch()}, Epoch{status.log().last_epoch()}});
    changed_shards.insert(shard);
    if (!sender.assignment_versions.contains(shard)) {
      publish_assignment(shard, request.member().name());
    }
  }
  for (const uint32_t number : request.report().quarantined_shards()) {
    if (model_.has_shard(number) && sender.is_node() &&
        !sender.assignment_versions.contains(ShardId{number})) {
      publish_assignment(ShardId{number}, request.member().name());
    }
  }
  // A heartbeat that does not name this tenure may be a delayed one, from before decisions that etcd has
  // lost.
  const std::string& node = request.member().name();
  const auto record_report = [&](ShardId shard) {
    ShardState& state = model_.get_shard(shard);
    if (request.tenure() == model_.tenure && state.reported_nodes.insert(node).second) {
      state.nodes_without_log.insert(node);
      changed_shards.insert(shard);
    }
  };
  for (const auto& [shard, log] : sender.closed_logs) {
    record_report(shard);
  }
  for (const auto& [shard, status] : sender.replicas) {
    record_report(shard);
    ShardState& state = model_.get_shard(shard);
    if (state.nodes_without_log.contains(node) && has_log(state, node, status.log())) {
      state.nodes_without_log.erase(node);
      changed_shards.insert(shard);
    }
  }
  for (const ShardId shard : changed_shards) {
    handle_shard_change(shard);
  }
}

void Coordinator::update_member(MemberState& state, const proto::Member& member) {
  if (member.is_alive()) {
    spdlog::info("{} is alive at {}", member.name(), member.address());
  } else {
    spdlog::warn("{} has sent no heartbeat for {} ms", member.name(),
                 options_.failure_timeout / std::chrono::milliseconds(1));
  }
  state.member = member;
  last_member_version_ = state.member_version = ++view_version_;
  key_revision_ = model_.compute_key_revision();
  has_unplanned_changes_ = true;
  for (const auto& [shard, version] : state.assignment_versions) {
    handle_shard_change(shard);
  }
}

void Coordinator::finish_warm_up() {
  if (is_warming_up_ && std::ranges::none_of(model_.members, [](const auto& entry) {
        return entry.second.is_node() && entry.second.member.is_alive() && entry.second.sequence == 0;
      })) {
    is_warming_up_ = false;
    has_unplanned_changes_ = true;
    // Before the first view is sent, so that it does not suspend the running repairs.
    update_repair_grants();
    prompt_members();
  }
}

proto::ViewUpdate Coordinator::collect_update(const MemberState& receiver) const {
  const ViewVersion base_version = receiver.applied_view_version;
  proto::ViewUpdate update;
  update.set_tenure(model_.tenure);
  update.set_view_version(view_version_);
  update.set_has_all_members(member_removal_version_ > base_version);
  if (model_.settings_version > base_version || update.has_all_members()) {
    *update.mutable_settings() = get_settings(receiver.member.role());
  }
  if (update.has_all_members() || last_member_version_ > base_version) {
    for (const auto& [name, state] : model_.members) {
      if (update.has_all_members() || state.member_version > base_version) {
        *update.add_members() = state.member;
      }
    }
  }
  for (const auto& [shard, version] : receiver.assignment_versions) {
    const ShardState& state = model_.get_shard(shard);
    // A stale configuration that does not name the node would make it delete the newest copy of the shard.
    const proto::ReplicaStatus* replica = model_.find_replica(receiver.member.name(), shard);
    if (version > base_version && state.record &&
        (replica == nullptr || !has_later_epoch(replica->log(), state.record->configuration()) ||
         find_member(state.record->configuration().members(), receiver.member.name()) != nullptr)) {
      proto::ShardAssignment& assignment = *update.add_assignments();
      *assignment.mutable_configuration() = state.record->configuration();
      assignment.set_has_repair_grant(state.repair_grants.contains(receiver.member.name()));
      assignment.set_is_disk_full(state.is_disk_full);
      assignment.set_requested_split_stage(state.requested_split_stage);
      if (shard == model_.floor_shard && !model_.floors.get_request().epochs().empty()) {
        *assignment.mutable_requested_floors() = model_.floors.get_request();
      }
    }
  }
  if (receiver.member.role() == proto::ROLE_GATEWAY) {
    for (const ShardState& state : model_.shards) {
      if (state.route_version > base_version) {
        *update.add_routes() = state.route;
      }
    }
  }
  for (const auto& [version, shard] :
       std::ranges::subrange(activations_.upper_bound(base_version), activations_.end())) {
    (*update.mutable_commits())[to_underlying(shard)] =
        encode_log_point(get_activated_point(model_.get_shard(shard).record->configuration()));
  }
  return update;
}

}  // namespace driftless
