#include "controller/planning/repair_grants.h"

#include <algorithm>
#include <span>

#include "membership/node_resources.h"

namespace driftless {
namespace {

struct Candidate {
  RepairGrant grant;
  bool is_running = false;
  // False for a serving replica of a shard that has no searchable one.
  bool is_deferrable = false;
  bool is_paused = false;
};

// True if only the target space of an upgrade needs the repair, and the node lacks the room to build it.
bool is_repair_paused(const ClusterModel& model, const std::string& node,
                      const proto::ReplicaStatus& status) {
  const proto::NodeResources& resources = model.members.at(node).resources;
  return model.cluster.is_target_published() &&
         (get_upgrade_disk_shortage_bytes(resources) > 0 ||
          get_upgrade_memory_shortage_bytes(resources) > 0) &&
         is_verified(find_space_report(status.vectors().spaces(), model.cluster.spaces().active().space()));
}

std::vector<Candidate> list_candidates(const ClusterModel& model) {
  std::vector<Candidate> candidates;
  for (const ShardId shard : model.list_shard_ids()) {
    const ShardState& state = model.get_shard(shard);
    const bool is_covered = std::ranges::any_of(state.route.replicas(), is_searchable);
    for (const proto::ReplicaRoute& replica : state.route.replicas()) {
      const proto::ReplicaStatus* status = model.find_replica(replica.node(), shard);
      if (status == nullptr || !status->vectors().needs_repair_grant()) {
        continue;
      }
      if (is_repair_paused(model, replica.node(), *status)) {
        candidates.push_back({.grant = {shard, replica.node()}, .is_deferrable = true, .is_paused = true});
      } else {
        // The reported state carries a repair over from the previous controller.
        const bool is_running = state.repair_grants.contains(replica.node()) ||
                                (state.repair_grants.empty() && replica.state() == proto::REPLICA_REPAIRING);
        candidates.push_back({{shard, replica.node()}, is_running, is_covered || !replica.is_serving()});
      }
    }
  }
  return candidates;
}

size_t compute_default_limit(const ClusterModel& model, std::span<const Candidate> candidates) {
  const size_t exempt_count = std::ranges::count_if(candidates, [](const Candidate& candidate) {
    return candidate.is_running || !candidate.is_deferrable;
  });
  return std::max(
      {size_t{4}, model.shard_map.get_shards().size() * model.cluster.replica_count() / 20, exempt_count});
}

}  // namespace

std::set<RepairGrant> choose_repair_grants(const ClusterModel& model, std::optional<size_t> limit) {
  std::vector<Candidate> candidates = list_candidates(model);
  const size_t grant_count =
      std::min(limit.value_or(compute_default_limit(model, candidates)), candidates.size());
  std::set<RepairGrant> grants;
  std::set<ShardId> granted_shards;
  std::map<std::string, size_t> node_grant_counts;
  const auto compute_rank = [&](const Candidate& candidate) {
    const bool is_helper = !candidate.is_deferrable && granted_shards.contains(candidate.grant.shard);
    return std::tuple(candidate.is_paused, candidate.is_deferrable, is_helper, !candidate.is_running,
                      node_grant_counts[candidate.grant.node]);
  };
  while (grants.size() < grant_count) {
    const auto best = std::ranges::min_element(candidates, {}, compute_rank);
    granted_shards.insert(best->grant.shard);
    ++node_grant_counts[best->grant.node];
    grants.insert(std::move(best->grant));
    candidates.erase(best);
  }
  return grants;
}

}  // namespace driftless
