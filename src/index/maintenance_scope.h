// Divides background work between two sets of threads.
#pragma once

namespace driftless {

// Heavy work keeps all cores busy for seconds, and no search waits for it or for its locks. All else is
// light.
enum class MaintenanceScope { kAll, kLight, kHeavy };

}  // namespace driftless
