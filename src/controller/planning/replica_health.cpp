#include "controller/planning/replica_health.h"

#include <algorithm>

#include "replication/configuration.h"

namespace driftless {
namespace {

// A node whose disk fails sends no heartbeat between its attempts to open the database, for up to 4 s.
constexpr Duration kMaxHeartbeatGap = std::chrono::seconds(6);
constexpr int kFailureRetentionFactor = 10;

// The replica is not open, or the primary receives no progress from it.
bool is_stalled(const ClusterModel& model, const ShardState& shard, const std::string& node) {
  if (model.find_replica(node, shard.get_id()) == nullptr) {
    return model.observed_time - model.members.at(node).last_heartbeat_time < kMaxHeartbeatGap;
  }
  const proto::ReplicaStatus* primary = model.find_replica(shard.route.primary(), shard.get_id());
  return primary != nullptr && std::ranges::count(primary->log().stalled_nodes(), node) != 0;
}

void track_replica(ClusterModel& model, ShardState& shard, const proto::ReplicaRoute& replica,
                   Duration elapsed, Duration rebuild_timeout) {
  const std::string& node = replica.node();
  MemberState& member = model.members.at(node);
  ReplicaStall& stall = shard.stalls[node];
  if (const proto::ReplicaStatus* status = model.find_replica(node, shard.get_id())) {
    const LogPoint applied = decode_log_point(status->log().applied());
    if (applied > stall.max_applied ||
        (replica.is_serving() &&
         is_in_sync(shard.record->configuration().members(), node, status->log().incarnation()))) {
      if (stall.duration > rebuild_timeout) {
        member.last_replica_failure_time.reset();
      }
      stall = {.max_applied = applied};
      return;
    }
  }
  // Each new epoch hides a stall for a few seconds, so only progress resets the duration.
  if (is_stalled(model, shard, node)) {
    stall.duration += elapsed;
    if (!member.is_reporting()) {
      stall.duration = std::min(stall.duration, rebuild_timeout);
    } else if (stall.duration > rebuild_timeout) {
      member.last_replica_failure_time = model.observed_time;
    }
  }
}

void track_handover(const ClusterModel& model, MemberState& member, Duration elapsed,
                    Duration rebuild_timeout) {
  const auto is_hosted = [&](const auto& entry) {
    return std::ranges::count(model.get_shard(entry.first).route.replicas(), member.member.name(),
                              &proto::ReplicaRoute::node) != 0;
  };
  const bool is_handing_over = member.record && member.record->is_draining() && member.member.is_alive() &&
                               std::ranges::none_of(member.assignment_versions, is_hosted);
  member.handover_duration = is_handing_over ? member.handover_duration + elapsed : Duration::zero();
  member.is_handover_overdue = member.handover_duration > rebuild_timeout;
}

}  // namespace

void track_stalled_replicas(ClusterModel& model, Duration elapsed, Duration rebuild_timeout) {
  for (auto& [name, member] : model.members) {
    track_handover(model, member, elapsed, rebuild_timeout);
  }
  for (ShardState& shard : model.shards) {
    const auto& replicas = shard.route.replicas();
    std::erase_if(shard.stalls, [&](const auto& entry) {
      return std::ranges::count(replicas, entry.first, &proto::ReplicaRoute::node) == 0;
    });
    for (const proto::ReplicaRoute& replica : replicas) {
      if (model.members.contains(replica.node())) {
        track_replica(model, shard, replica, elapsed, rebuild_timeout);
      }
    }
  }
}

bool has_replica_failed(const ShardState& shard, const std::string& node, Duration rebuild_timeout) {
  const auto stall = shard.stalls.find(node);
  return stall != shard.stalls.end() && stall->second.duration > rebuild_timeout;
}

bool has_recent_replica_failure(const ClusterModel& model, const MemberState& node,
                                Duration rebuild_timeout) {
  return node.last_replica_failure_time &&
         (model.observed_time - *node.last_replica_failure_time) / kFailureRetentionFactor < rebuild_timeout;
}

bool may_grant_rebuild(const ClusterModel& model, const MemberState& node) {
  const auto is_other_holder = [&](const auto& entry) {
    return entry.first != node.member.name() && entry.second.member.is_alive() &&
           entry.second.has_rebuild_grant;
  };
  const auto has_other_majority = [&](const auto& entry) {
    const proto::ShardRoute& route = model.get_shard(entry.first).route;
    return std::ranges::count_if(route.replicas(), [&](const proto::ReplicaRoute& replica) {
             return replica.node() != node.member.name() && is_searchable(replica);
           }) >= int64_t{route.majority()};
  };
  return std::ranges::none_of(model.members, is_other_holder) &&
         std::ranges::all_of(node.assignment_versions, has_other_majority);
}

}  // namespace driftless
