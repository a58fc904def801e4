#include "controller/repair_grants.h"

#include <algorithm>

namespace driftless {
namespace {

struct Candidate {
  RepairGrant grant;
  bool is_running = false;
  // False for a serving replica of a shard that has no searchable one.
  bool is_deferrable = false;
};

std::vector<Candidate> list_candidates(const ClusterModel& model) {
  std::vector<Candidate> candidates;
  for (uint32_t shard = 0; shard < model.shards.size(); ++shard) {
    const ShardState& state = model.shards[shard];
    const bool is_covered = std::ranges::any_of(state.route.replicas(), is_searchable);
    for (const proto::ReplicaRoute& replica : state.route.replicas()) {
      const proto::ReplicaStatus* status = model.find_replica(replica.node(), shard);
      if (status != nullptr && status->vectors().needs_repair_grant()) {
        // The reported state carries a repair over from the previous controller.
        const bool is_running = state.repair_grants.contains(replica.node()) ||
                                (state.repair_grants.empty() && replica.state() == proto::REPLICA_REPAIRING);
        candidates.push_back({{shard, replica.node()}, is_running, is_covered || !replica.is_serving()});
      }
    }
  }
  return candidates;
}

}  // namespace

size_t compute_default_repair_limit(const proto::ClusterRecord& cluster) {
  return std::max<size_t>(4, size_t{cluster.shard_count()} * cluster.replica_count() / 20);
}

std::set<RepairGrant> choose_repair_grants(const ClusterModel& model, size_t limit) {
  std::vector<Candidate> candidates = list_candidates(model);
  std::set<RepairGrant> grants;
  std::map<std::string, size_t> node_grant_counts;
  const auto compute_rank = [&](const Candidate& candidate) {
    return std::tuple(candidate.is_deferrable, !candidate.is_running,
                      node_grant_counts[candidate.grant.node]);
  };
  while (grants.size() < limit && !candidates.empty()) {
    const auto best = std::ranges::min_element(candidates, {}, compute_rank);
    const Candidate chosen = std::move(*best);
    candidates.erase(best);
    grants.insert(chosen.grant);
    ++node_grant_counts[chosen.grant.node];
    for (Candidate& candidate : candidates) {
      candidate.is_deferrable |= candidate.grant.shard == chosen.grant.shard;
    }
  }
  return grants;
}

}  // namespace driftless
