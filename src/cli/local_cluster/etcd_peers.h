// Moves the etcd members of a local cluster from plain TCP to TLS.
#pragma once

#include "cli/local_cluster/manifest.h"

namespace driftless {

// Has the running member store an https URL as the one at which the others call it. Idempotent.
[[nodiscard]] Status register_tls_peer_url(const Manifest& manifest, const ProcessEntry& member);

}  // namespace driftless
