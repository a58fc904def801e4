#include "controller/coordinator/upgrade_progress.h"

#include <algorithm>

namespace driftless {

BuildProgress compute_build_progress(const ClusterModel& model) {
  const proto::SpaceSettings& spaces = model.cluster.spaces();
  const uint64_t space = (spaces.has_target() ? spaces.target() : spaces.active()).space();
  // Until the target is published, a report of it is left from an earlier attempt.
  const bool are_reports_current = !spaces.has_target() || model.cluster.is_target_published();
  BuildProgress build;
  double progress_sum = 0;
  for (const ShardState& shard : model.list_shards()) {
    for (const proto::ReplicaRoute& replica : shard.route.replicas()) {
      const proto::ReplicaStatus* status = model.find_replica(replica.node(), shard.get_id());
      if (status == nullptr) {
        continue;
      }
      ++build.replica_count;
      const proto::SpaceReport* report =
          are_reports_current ? find_space_report(status->vectors().spaces(), space) : nullptr;
      if (is_verified(report)) {
        ++build.ready_count;
        progress_sum += 1;
      } else if (report != nullptr) {
        progress_sum += report->progress();
      }
    }
  }
  build.progress = std::max(model.build_progress.get_progress(),
                            progress_sum / static_cast<double>(std::max<size_t>(build.replica_count, 1)));
  // The replicas' own estimates are too high while others on their nodes use the budget.
  build.remaining_seconds = model.build_progress.estimate_remaining_seconds();
  return build;
}

}  // namespace driftless
