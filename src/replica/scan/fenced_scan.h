// Runs a scan beside the read fences of its shards.
#pragma once

#include "replica/replica_host.h"
#include "replica/scan/scan_attempt.h"

namespace driftless {

// Call it on the loop's thread. The scan starts at once, and replies once the fences have confirmed it. It is
// repeated only if a replica was admitted a moment ago, or has to be left out.
void start_fenced_scan(EventLoop& loop, ReplicaHost& host, const proto::ScanRequest& request,
                       std::shared_ptr<const ScanContext> context);

}  // namespace driftless
