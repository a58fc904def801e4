// Decides when the cluster version may rise. See docs/internals/cluster-version.md.
#pragma once

#include <string>
#include <vector>

#include "controller/planning/cluster_model.h"
#include "controller/planning/decision.h"

namespace driftless {

uint32_t get_recorded_version(const proto::ClusterRecord& cluster);

// Refuses a member whose release does not support the cluster's version.
[[nodiscard]] Status check_member_release(const ClusterModel& model, const proto::HeartbeatRequest& request);

// It counts every registered member, alive or not, with the release of its last report.
struct ReleaseUpgrade {
  // The highest cluster version that all members support, and that any member supports.
  uint32_t common_version = 0;
  uint32_t target_version = 0;
  // The members that do not support the version after the cluster's.
  std::vector<std::string> outdated_members;
};

ReleaseUpgrade assess_release_upgrade(const ClusterModel& model);

// Raises the cluster version to common_version. The decision is empty if no member supports a higher one.
[[nodiscard]] Result<Decision> plan_upgrade_finalization(const ClusterModel& model);

}  // namespace driftless
