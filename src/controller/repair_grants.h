// The cluster-wide repair budget.
#pragma once

#include <compare>
#include <set>
#include <string>

#include "controller/cluster_model.h"

namespace driftless {

struct RepairGrant {
  uint32_t shard = 0;
  std::string node;
  auto operator<=>(const RepairGrant&) const = default;
};

// A twentieth of the replicas, and at least four.
size_t compute_default_repair_limit(const proto::ClusterRecord& cluster);

// Chooses at most limit replicas among those that need a repair. First comes one replica of each shard that
// searches exclude, which may displace a running repair of another shard. Within each class, running repairs
// come first, and then the replicas of the nodes with the fewest grants.
std::set<RepairGrant> choose_repair_grants(const ClusterModel& model, size_t limit);

}  // namespace driftless
