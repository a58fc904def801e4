// Derives the names, ports and command lines of a local cluster's processes from its options.
#pragma once

#include "cli/local_cluster/manifest.h"

namespace driftless {

struct Executables {
  std::filesystem::path driftless;
  std::filesystem::path etcd;
};

// The copy of the model that the cluster was created with.
std::filesystem::path get_model_path(const LocalClusterOptions& options);

// Returns the manifest for the options, which must be compatible with those of `previous`, if there is one.
// Processes of `previous` keep their ports and PIDs, and new ones get the next two ports each. They also keep
// their arguments while the options are unchanged, so that an edit of cluster.json lasts.
[[nodiscard]] Result<Manifest> plan_layout(const LocalClusterOptions& options,
                                           const std::optional<Manifest>& previous,
                                           const Executables& executables);

// Makes the etcd member's next start listen to its peers with TLS.
void secure_etcd_peer(Manifest& manifest, ProcessEntry& member);

}  // namespace driftless
