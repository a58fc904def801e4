#include "controller/planning/cluster_model.h"

#include <algorithm>

#include "common/text.h"
#include "controller/planning/lost_nodes.h"
#include "controller/planning/node_table.h"
#include "replication/configuration.h"

namespace driftless {
namespace {

proto::ReplicaState compare_with_reference(const proto::SpaceReport* report) {
  if (report == nullptr) {
    return proto::REPLICA_UNVERIFIED;
  }
  if (report->state() != proto::REPLICA_VERIFIED || report->measured_space() == report->space()) {
    return report->state();
  }
  return report->measured_space() == 0 ? proto::REPLICA_UNVERIFIED : proto::REPLICA_DRIFTED;
}

bool has_serving_quorum(const proto::ShardConfiguration& configuration, const proto::ShardRoute& route) {
  return has_quorum(configuration.activated().members(), [&](const proto::ShardMember& member) {
    return std::ranges::any_of(route.replicas(), [&](const proto::ReplicaRoute& replica) {
      return replica.is_serving() && replica.node() == member.node();
    });
  });
}

// A replica is withdrawn from searches if its disk hangs or its node is warming up, while a searchable
// majority remains without it. If its node is stopping, one other replica is enough.
void withdraw_impaired_replicas(const ClusterModel& model, proto::ShardRoute& route) {
  const auto get_phase = [&](const proto::ReplicaRoute& replica) {
    return model.find_replica(replica.node(), ShardId{route.shard()})->node_phase();
  };
  const auto is_healthy = [&](const proto::ReplicaRoute& replica) {
    return is_searchable(replica) && !model.members.at(replica.node()).has_hung_disk &&
           get_phase(replica) == proto::NODE_PHASE_RUNNING;
  };
  const int64_t healthy_count = std::ranges::count_if(route.replicas(), is_healthy);
  for (proto::ReplicaRoute& replica : *route.mutable_replicas()) {
    if (!is_searchable(replica) || is_healthy(replica)) {
      continue;
    }
    const proto::NodePhase phase = get_phase(replica);
    if (healthy_count >= (phase == proto::NODE_PHASE_STOPPING ? 1 : int64_t{route.majority()})) {
      replica.set_state(proto::REPLICA_UNVERIFIED);
      replica.set_is_indexing(phase == proto::NODE_PHASE_WARMING_UP);
    }
  }
}

}  // namespace

const proto::SpaceReport* find_space_report(
    const google::protobuf::RepeatedPtrField<proto::SpaceReport>& reports, uint64_t space) {
  const auto found = std::ranges::find(reports, space, &proto::SpaceReport::space);
  return found == reports.end() ? nullptr : &*found;
}

bool is_verified(const proto::SpaceReport* report) {
  return compare_with_reference(report) == proto::REPLICA_VERIFIED;
}

bool is_searchable(const proto::ReplicaRoute& replica) {
  return replica.is_reachable() && replica.state() == proto::REPLICA_VERIFIED;
}

bool ShardState::has_serving_majority() const {
  return record && has_serving_quorum(record->configuration(), route);
}

Status ShardState::check_copy_count(size_t replica_count) const {
  return record && is_activated(record->configuration())
             ? check_write_majority(record->configuration().members(), replica_count)
             : Status();
}

bool ShardState::can_answer_searches() const {
  return has_serving_majority() && std::ranges::any_of(route.replicas(), is_searchable);
}

std::vector<ShardId> ClusterModel::list_shard_ids() const {
  std::vector<ShardId> ids;
  for (uint32_t number = 0; number < shards.size(); ++number) {
    if (has_shard(number)) {
      ids.push_back(ShardId{number});
    }
  }
  return ids;
}

const proto::ReplicaStatus* ClusterModel::find_replica(std::string_view node, ShardId shard) const {
  const auto member = members.find(node);
  if (member == members.end() || !member->second.member.is_alive()) {
    return nullptr;
  }
  const auto replica = member->second.replicas.find(shard);
  return replica == member->second.replicas.end() ? nullptr : &replica->second;
}

Result<const MemberState*> ClusterModel::find_node(std::string_view name) const {
  const auto found = members.find(name);
  if (found == members.end() || !found->second.record) {
    return make_error(ErrorCode::kNotFound, "no node has the name \"{}\"", abbreviate_text(name, 100));
  }
  return &found->second;
}

bool ClusterModel::is_alive(std::string_view name) const {
  const auto member = members.find(name);
  return member != members.end() && member->second.member.is_alive();
}

bool ClusterModel::has_recent_report(const MemberState& state) const {
  constexpr Duration kMaxReportAge = std::chrono::seconds(1);
  return state.is_reporting() && observed_time - state.last_heartbeat_time <= kMaxReportAge;
}

bool ClusterModel::is_node_gone(const MemberState& state) const {
  return is_loss_confirmed(*this, state) && !state.member.is_alive() &&
         (state.sequence == 0 ||
          state.last_heartbeat_time < std::chrono::nanoseconds(state.record->lost_time_ns()));
}

void ClusterModel::update_passage_count(ShardId shard) {
  ShardState& state = get_shard(shard);
  // A secondary may not have applied the last acknowledged write yet, so the primary's count takes
  // precedence.
  for (const proto::ReplicaRoute& replica : state.route.replicas()) {
    const proto::ReplicaStatus* status = find_replica(replica.node(), shard);
    if (replica.is_serving() && status != nullptr) {
      state.passage_count = status->passage_count();
      if (replica.node() == state.route.primary()) {
        break;
      }
    }
  }
}

proto::ClusterTotals ClusterModel::compute_totals() const {
  proto::ClusterTotals totals;
  totals.set_drift_alarm_count(cluster.drift_alarm_count());
  for (const ShardId shard : shard_map.get_shards()) {
    totals.set_passage_count(totals.passage_count() + get_shard(shard).passage_count);
  }
  return totals;
}

uint64_t ClusterModel::compute_key_revision() const {
  uint64_t revision = 0;
  for (const auto& [name, state] : members) {
    revision = std::max(revision, state.member.is_alive() ? state.key_revision : 0);
  }
  return revision;
}

proto::ShardRoute ClusterModel::compute_route(ShardId shard) const {
  proto::ShardRoute route;
  route.set_shard(to_underlying(shard));
  if (!get_shard(shard).record) {
    return route;
  }
  const proto::ShardConfiguration& configuration = get_shard(shard).record->configuration();
  route.set_epoch(configuration.epoch());
  route.set_primary(configuration.primary());
  route.set_majority(compute_majority(configuration.activated().members()));
  std::vector<std::string> nodes = list_hosting_nodes(configuration);
  std::ranges::sort(nodes, NodeNameOrder());
  for (const std::string& node : nodes) {
    proto::ReplicaRoute& replica = *route.add_replicas();
    replica.set_node(node);
    replica.set_is_reachable(is_alive(node));
    replica.set_is_lost(members.contains(node) && members.at(node).is_lost());
    replica.set_is_node_gone(replica.is_lost() && is_node_gone(members.at(node)));
    const proto::ReplicaStatus* status = find_replica(node, shard);
    if (status == nullptr) {
      continue;
    }
    replica.set_is_node_overloaded(replica.is_reachable() && status->is_node_overloaded());
    const auto* report = find_space_report(status->vectors().spaces(), cluster.spaces().active().space());
    replica.set_measured_space(report == nullptr ? 0 : report->measured_space());
    replica.set_is_serving(is_serving_member(configuration, node, status->log().incarnation()));
    replica.set_state(replica.is_serving() ? compare_with_reference(report) : proto::REPLICA_RECOVERING);
    replica.set_is_indexing(replica.is_serving() && report != nullptr && report->is_indexing());
  }
  if (has_serving_quorum(configuration, route)) {
    route.set_majority(std::min<uint32_t>(
        route.majority(), std::ranges::count_if(route.replicas(), &proto::ReplicaRoute::is_serving)));
  }
  withdraw_impaired_replicas(*this, route);
  return route;
}

}  // namespace driftless
