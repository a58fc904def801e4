// How far the replicas have built an upgrade's space.
#pragma once

#include "controller/planning/cluster_model.h"

namespace driftless {

struct BuildProgress {
  size_t replica_count = 0;
  size_t ready_count = 0;
  double progress = 0;  // From 0 to 1, and at least ClusterModel::build_progress.
  uint32_t remaining_seconds = 0;
};

// After the switch, it describes the active space.
BuildProgress compute_build_progress(const ClusterModel& model);

}  // namespace driftless
