#include "controller/planning/slow_members.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "replication/configuration.h"

namespace driftless {
namespace {

constexpr Duration kSlowWritesTimeout = std::chrono::seconds(4);
// From the last report of a high pressure. It bounds how often a node is evicted and admitted.
constexpr Duration kSlowWritesRetention = std::chrono::seconds(20);

bool has_write_pressure(const MemberState& state, proto::WritePressure pressure) {
  return state.is_reporting() && state.resources.write_pressure() == pressure;
}

bool is_slower_than_peers(const ClusterModel& model, const std::string& node, const MemberState& state) {
  bool has_peer = false;
  for (const auto& [shard, status] : state.replicas) {
    if (!model.has_shard(to_underlying(shard)) || !model.get_shard(shard).record) {
      continue;
    }
    const MemberList& members = model.get_shard(shard).record->configuration().members();
    if (find_member(members, node) != nullptr && !is_in_sync(members, node, status.log().incarnation())) {
      return false;
    }
    for (const proto::ShardMember& member : members) {
      const auto peer = model.members.find(member.node());
      if (member.node() == node || peer == model.members.end()) {
        continue;
      }
      // Beside a second slow node, the shard would have to admit the first again.
      if (peer->second.has_slow_writes ||
          (member.is_in_sync() && !has_write_pressure(peer->second, proto::WRITE_PRESSURE_LOW))) {
        return false;
      }
      has_peer |= member.is_in_sync();
    }
  }
  return has_peer;
}

}  // namespace

std::set<ShardId> track_slow_writes(ClusterModel& model, Duration elapsed) {
  std::set<ShardId> changed_shards;
  for (auto& [name, state] : model.members) {
    const bool is_pressure_high = has_write_pressure(state, proto::WRITE_PRESSURE_HIGH);
    const bool is_slower =
        is_pressure_high && !state.has_slow_writes && is_slower_than_peers(model, name, state);
    state.slow_writes_duration =
        std::max(state.slow_writes_duration + (is_slower ? elapsed : -elapsed), Duration::zero());
    if (is_pressure_high && (state.has_slow_writes || state.slow_writes_duration >= kSlowWritesTimeout)) {
      state.slow_writes_end_time = model.observed_time + kSlowWritesRetention;
    }
    const bool has_slow_writes = model.observed_time < state.slow_writes_end_time;
    if (std::exchange(state.has_slow_writes, has_slow_writes) == has_slow_writes) {
      continue;
    }
    if (has_slow_writes) {
      spdlog::warn(
          "{} stores or applies writes far more slowly than its peers, so shards that can spare it evict it: "
          "check its disk and its processors",
          name);
    } else {
      spdlog::info("{} no longer delays writes", name);
    }
    for (const auto& [shard, version] : state.assignment_versions) {
      changed_shards.insert(shard);
    }
  }
  return changed_shards;
}

ReplicaReports mark_slow_members(const ClusterModel& model, const ShardState& shard, ReplicaReports reports) {
  const proto::ShardConfiguration& configuration = shard.record->configuration();
  const auto primary = reports.find(configuration.primary());
  if (primary == reports.end()) {
    return reports;
  }
  std::vector<std::string> slow_nodes;
  size_t working_count = 0;
  bool has_searchable_member = false;
  for (const proto::ShardMember& member : configuration.members()) {
    const proto::ReplicaStatus* status = model.find_replica(member.node(), shard.get_id());
    if (status == nullptr || status->log().incarnation() != member.incarnation()) {
      continue;
    }
    if (status->is_node_slow() || status->node_phase() == proto::NODE_PHASE_STOPPING ||
        model.members.at(member.node()).has_slow_writes) {
      slow_nodes.push_back(member.node());
    } else if (member.is_in_sync() &&
               std::ranges::count(primary->second.stalled_nodes(), member.node()) == 0) {
      ++working_count;
      has_searchable_member |=
          std::ranges::any_of(shard.route.replicas(), [&](const proto::ReplicaRoute& replica) {
            return replica.node() == member.node() && is_searchable(replica);
          });
    }
  }
  if (working_count >= compute_majority(configuration.members()) && has_searchable_member) {
    for (std::string& node : slow_nodes) {
      primary->second.add_stalled_nodes(std::move(node));
    }
  }
  return reports;
}

}  // namespace driftless
