#include "common/cluster_version.h"

namespace driftless {

// Keep this file to this function: the test of rolling upgrades links another definition in its place.
ReleaseInfo get_release() {
  return {.name = DRIFTLESS_VERSION,
          .min_version = ClusterVersion::kInitial,
          .max_version = ClusterVersion::kRelease040};
}

}  // namespace driftless
