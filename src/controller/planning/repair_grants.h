// The cluster-wide repair budget.
#pragma once

#include <compare>
#include <set>
#include <string>

#include "controller/planning/cluster_model.h"

namespace driftless {

struct RepairGrant {
  ShardId shard{};
  std::string node;
  auto operator<=>(const RepairGrant&) const = default;
};

// Chooses at most limit replicas among those that need a repair. First comes one replica of each shard that
// searches exclude, and then its other replicas, which share the re-embedding. Both may displace a running
// repair of another shard. Within each class, running repairs come first, and then the replicas of the nodes
// with the fewest grants.
//
// The default limit is a twentieth of the replicas, and at least four. It rises to cover all running repairs
// and excluded shards, whose repair uses only the cores that their scans have left.
std::set<RepairGrant> choose_repair_grants(const ClusterModel& model, std::optional<size_t> limit);

}  // namespace driftless
