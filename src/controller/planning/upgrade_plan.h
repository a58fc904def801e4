// The steps of an online model upgrade. Each is a change of the cluster record, so any tenure resumes it.
//
// A write needs a digest for every space that its shard has open. Gateways therefore learn of a space before
// nodes open it, and forget it only after nodes have retired it, so that no write waits for either.
#pragma once

#include <string>
#include <string_view>

#include "controller/planning/cluster_model.h"
#include "controller/planning/decision.h"

namespace driftless {

struct UpgradeProgress {
  // "preparing", "building" or "retiring". Empty if no upgrade is in progress.
  std::string_view stage;
  // What the next step waits for. Empty if it is due.
  std::string waiting_for;
};

UpgradeProgress check_upgrade(const ClusterModel& model);

// Returns the next step, or an empty decision.
Decision plan_upgrade_step(const ClusterModel& model);

// Returns an empty decision if target is already the target, or is active while there is none.
[[nodiscard]] Result<Decision> plan_upgrade_start(const ClusterModel& model,
                                                  const proto::ModelReference& target);

// Fails once queries have switched.
[[nodiscard]] Result<Decision> plan_upgrade_abort(const ClusterModel& model);

// Returns the spaces that a member with this role may know.
proto::SpaceSettings select_spaces(const proto::ClusterRecord& cluster, proto::MemberRole role);

}  // namespace driftless
