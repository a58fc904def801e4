#include "controller/planning/slow_members.h"

#include <algorithm>

#include "replication/configuration.h"

namespace driftless {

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
    if (status->is_node_slow() || status->node_phase() == proto::NODE_PHASE_STOPPING) {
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
