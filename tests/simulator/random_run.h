// One run whose cluster shape, limits, workload and faults are all drawn from a seed.
#pragma once

#include <cstdint>
#include <string>

#include "simulator/cluster.h"

namespace driftless::simulator {

struct RunResult {
  // Empty if every property held.
  std::string violation;
  Statistics statistics;
  uint64_t event_count = 0;
};

// kRestoreEtcd adds restores of etcd from old snapshots and clocks that are set back, in place of outdated
// disks.
enum class FaultSet : uint8_t { kLoseDisks, kDeclareLostDisks, kRestoreEtcd };

// trace_level 1 prints faults and configurations to standard error, and 2 prints every message too.
RunResult run_seed(uint64_t seed, int trace_level = 0, FaultSet fault_set = FaultSet::kLoseDisks,
                   OptionalFaults optional_faults = {});

}  // namespace driftless::simulator
