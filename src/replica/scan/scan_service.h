// Serves ScanRequest: fences each shard, scans those that are verified, and names the others.
#pragma once

#include "drift/drift_service.h"
#include "index/scan_engine.h"
#include "replica/passage_service.h"
#include "replica/selection/text_workers.h"
#include "replica/vectors/vector_cache.h"

namespace driftless {

// The arguments must outlive the server's loop.
void register_scan_methods(RpcServer& server, EventLoop& loop, ReplicaHost& host, ScanEngine& engine,
                           TextWorkers& text_workers, PassageService& passages, DriftService& drift,
                           VectorCache& vector_cache);

}  // namespace driftless
