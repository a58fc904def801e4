// Serves ScanRequest: fences each shard, scans those that are verified, and names the others.
#pragma once

#include "index/scan_engine.h"
#include "replica/replica_host.h"

namespace driftless {

// The arguments must outlive the server's loop.
void register_scan_method(RpcServer& server, EventLoop& loop, ReplicaHost& host, ScanEngine& engine);

}  // namespace driftless
