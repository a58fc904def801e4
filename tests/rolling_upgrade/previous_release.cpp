// This program, limited to cluster version 1. It creates the clusters that the tests upgrade and finalize.
#include "common/cluster_version.h"

namespace driftless {

ReleaseInfo get_release() {
  return {
      .name = "previous", .min_version = ClusterVersion::kInitial, .max_version = ClusterVersion::kInitial};
}

}  // namespace driftless
