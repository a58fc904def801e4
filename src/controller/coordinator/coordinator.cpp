// The coordinator's derived state: liveness, routes, assignments, repair grants and prompts.
#include "controller/coordinator/coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/coordinator/upgrade_progress.h"
#include "controller/planning/disk_health.h"
#include "controller/planning/node_capacity.h"
#include "controller/planning/node_reachability.h"
#include "controller/planning/release_upgrade.h"
#include "controller/planning/repair_grants.h"
#include "controller/planning/replica_health.h"
#include "controller/planning/shard_splits.h"
#include "controller/planning/slow_members.h"
#include "controller/planning/upgrade_plan.h"
#include "membership/cluster_view.h"

namespace driftless {
namespace {

// Extra time for a node to find a new controller: its heartbeat to the old one may first have to time out.
constexpr Duration kTakeoverGracePeriod = std::chrono::milliseconds(500);
// Enough for a running node to answer the new controller's prompt.
constexpr Duration kFailedZoneTimeout = std::chrono::milliseconds(250);
// A heartbeat that arrives this long after the start of a round counts as an answer, as a prompt can be lost.
constexpr Duration kMaxHeartbeatLatency = std::chrono::milliseconds(100);

}  // namespace

Coordinator::Coordinator(CoordinatorOptions options, uint64_t tenure,
                         std::span<const proto::StoredRecord> records)
    : options_(std::move(options)), round_(tenure) {
  model_.tenure = tenure;
  model_.floor_shard = options_.floor_shard;
  model_.first_report_deadline = kTakeoverGracePeriod + options_.failure_timeout;
  DRIFTLESS_CHECK(!records.empty() && records.front().has_cluster());
  for (const proto::StoredRecord& record : records) {
    apply_record(record, true);
  }
  for (auto& [name, state] : model_.members) {
    const bool is_in_failed_zone =
        !options_.failed_zone.empty() && state.member.zone() == options_.failed_zone;
    state.last_heartbeat_time =
        is_in_failed_zone ? kFailedZoneTimeout - options_.failure_timeout : kTakeoverGracePeriod;
  }
  prompt_members();
}

bool Coordinator::is_accepting_commands() const {
  // A node may be declared lost only after a whole failure timeout, by which it can tell that it was paused.
  return !is_warming_up_ && !recovery_.has_lost_decisions() &&
         (options_.failed_zone.empty() || model_.observed_time > model_.first_report_deadline);
}

proto::ClusterSettings Coordinator::get_settings(proto::MemberRole role) const {
  proto::ClusterSettings settings;
  settings.set_cluster_id(model_.cluster.cluster_id());
  settings.set_cluster_version(get_recorded_version(model_.cluster));
  settings.set_shard_count(model_.cluster.shard_count());
  if (model_.cluster.has_shard_map()) {
    *settings.mutable_shard_map() = model_.cluster.shard_map();
  }
  settings.set_replica_count(model_.cluster.replica_count());
  *settings.mutable_spaces() = select_spaces(model_.cluster, role);
  settings.set_is_fault_injection_enabled(options_.is_fault_injection_enabled);
  if (role == proto::ROLE_GATEWAY) {
    *settings.mutable_removed_nodes() = model_.cluster.removed_nodes();
    settings.set_is_target_published(model_.cluster.is_target_published());
  }
  return settings;
}

void Coordinator::advance_time(Duration elapsed, uint64_t unix_time_ms) {
  model_.observed_time += elapsed;
  model_.unix_time_ms = unix_time_ms;
  const bool is_building = model_.cluster.is_target_published();
  const double progress = is_building ? compute_build_progress(model_).progress : 0;
  // After a takeover, the progress jumps from zero with the first report, which says nothing about its rate.
  if (!is_building || progress > 0 || model_.build_progress.has_samples()) {
    model_.build_progress.record_progress(progress, TimePoint(model_.observed_time));
  }
  for (auto& [name, state] : model_.members) {
    if (state.member.is_alive() &&
        model_.observed_time - state.last_heartbeat_time > options_.failure_timeout) {
      proto::Member member = state.member;
      member.set_is_alive(false);
      update_member(state, member);
    }
  }
  finish_warm_up();
  if (!is_warming_up_) {
    incidents_.close_abandoned_incidents(model_);
    track_stalled_replicas(model_, elapsed, options_.rebuild_timeout);
    std::set<ShardId> changed_shards = track_unreachable_nodes(model_, elapsed);
    changed_shards.merge(track_hung_disks(model_, elapsed));
    changed_shards.merge(track_slow_writes(model_, elapsed));
    for (const ShardId shard : changed_shards) {
      handle_shard_change(shard);
    }
    for (const ShardId shard : track_full_disks(model_)) {
      for (const std::string& node : model_.get_shard(shard).subscribers) {
        publish_assignment(shard, node);
      }
    }
  }
  // An upgrade pauses and resumes with a node's resources, which changes no route.
  are_grants_stale_ |= has_repair_demand_ && model_.cluster.is_target_published();
  has_unplanned_changes_ = true;
}

std::vector<std::string> Coordinator::list_shortages() const {
  std::vector<std::string> shortages = list_node_shortages(model_);
  shortages.push_back(move_planner_.get_shortage());
  shortages.push_back(is_splitting(model_) ? plan_split_step(model_).shortage : "");
  std::erase(shortages, "");
  return shortages;
}

void Coordinator::erase_member(const std::string& name) {
  for (ShardState& shard : model_.shards) {
    shard.subscribers.erase(name);
    shard.repair_grants.erase(name);
  }
  model_.members.erase(name);
  key_revision_ = model_.compute_key_revision();
  member_removal_version_ = ++view_version_;
}

void Coordinator::handle_shard_change(ShardId shard) {
  ShardState& state = model_.get_shard(shard);
  proto::ShardRoute route = model_.compute_route(shard);
  if (state.route_version == 0 || route.SerializeAsString() != state.route.SerializeAsString()) {
    state.route = std::move(route);
    state.route_version = ++view_version_;
    have_routes_changed_ = true;
    are_grants_stale_ |= has_repair_demand_;
  }
  model_.update_passage_count(shard);
  unplanned_shards_.insert(shard);
  has_unplanned_changes_ = true;
}

void Coordinator::publish_assignment(ShardId shard, const std::string& node) {
  model_.get_shard(shard).subscribers.insert(node);
  model_.members.at(node).assignment_versions[shard] = ++view_version_;
  prompted_members_.insert(node);
}

void Coordinator::update_repair_grants() {
  if (!std::exchange(are_grants_stale_, false)) {
    return;
  }
  const auto has_needy_replica = [](const auto& member) {
    return std::ranges::any_of(member.second.replicas, [](const auto& replica) {
      return replica.second.vectors().needs_repair_grant();
    });
  };
  const bool had_demand =
      std::exchange(has_repair_demand_, std::ranges::any_of(model_.members, has_needy_replica));
  if (!had_demand && !has_repair_demand_) {
    return;
  }
  std::map<ShardId, std::set<std::string>> grants;
  for (const RepairGrant& grant : choose_repair_grants(model_, options_.repair_limit)) {
    grants[grant.shard].insert(grant.node);
  }
  for (const ShardId shard : model_.list_shard_ids()) {
    std::vector<std::string> changed_nodes;
    std::ranges::set_symmetric_difference(grants[shard], model_.get_shard(shard).repair_grants,
                                          std::back_inserter(changed_nodes));
    model_.get_shard(shard).repair_grants = std::move(grants[shard]);
    for (const std::string& node : changed_nodes) {
      publish_assignment(shard, node);
    }
  }
}

void Coordinator::prompt_members() {
  for (const auto& [name, state] : model_.members) {
    prompted_members_.insert(name);
  }
}

std::vector<std::string> Coordinator::take_prompt_addresses() {
  if (std::exchange(have_routes_changed_, false)) {
    for (const auto& [name, state] : model_.members) {
      if (state.member.role() == proto::ROLE_GATEWAY) {
        prompted_members_.insert(name);
      }
    }
  }
  std::vector<std::string> addresses;
  for (const std::string& name : std::exchange(prompted_members_, {})) {
    if (model_.is_alive(name)) {
      addresses.push_back(get_peer_address(model_.members.at(name).member));
    }
  }
  return addresses;
}

void Coordinator::start_round() {
  ++round_;
  round_start_time_ = model_.observed_time;
  prompt_members();
}

bool Coordinator::is_unconfirmed_node(const MemberState& state) const {
  return state.is_node() && state.member.is_alive() && state.round != round_ &&
         state.last_heartbeat_time <= round_start_time_ + kMaxHeartbeatLatency;
}

bool Coordinator::is_round_complete() const {
  return !incidents_.has_queued_incidents() && std::ranges::all_of(model_.members, [&](const auto& entry) {
    return !entry.second.member.is_alive() || entry.second.round == round_;
  });
}

}  // namespace driftless
