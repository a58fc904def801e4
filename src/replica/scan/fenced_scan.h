// Runs a scan beside the read fences of those of its shards that need one.
#pragma once

#include "replica/replica_host.h"
#include "replica/scan/footprint_collector.h"
#include "replica/scan/scan_attempt.h"

namespace driftless {

// What the scans of a node share. Use it on the loop's thread.
struct FenceEnvironment {
  EventLoop& loop;
  ReplicaHost& host;
  CandidateEmbedder embed;
  FootprintCache footprints;
};

// Call it on the loop's thread. The scan starts at once, and replies once the fences have confirmed it. It is
// repeated only if a replica was admitted a moment ago or has to be left out. A query is repeated with fences
// if an unstable write conflicts with its reply. environment must outlive the loop and the scan engine.
void start_fenced_scan(FenceEnvironment& environment, const proto::ScanRequest& request,
                       std::shared_ptr<const ScanContext> context);

}  // namespace driftless
