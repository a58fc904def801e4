// Measures the scan latency of a node and of the nodes that share shards with it, and adjusts its budget.
//
// Gateways move searches away from a node that is slowed by background work, so its own latency hides the
// load that this puts on its peers.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <set>

#include "common/concurrency/background_budget.h"
#include "index/scan_engine.h"
#include "rpc/client.h"
#include "rpc/server.h"

namespace driftless {

// The recent scan latencies of one node. Does no I/O and reads no clock. Not thread-safe.
class LatencyWindow {
 public:
  void add_sample(TimePoint now, Duration latency) { samples_.push_back({now, latency}); }
  // Returns a high percentile as a multiple of its target, or nothing without recent samples.
  std::optional<double> compute_latency_ratio(TimePoint now);

 private:
  struct Sample {
    TimePoint time;
    Duration latency;
  };
  std::deque<Sample> samples_;
};

struct HostedReplicas {
  double unscanned_share = 0;  // See LoadObservation.
  std::set<std::string> peer_addresses;
};

// Runs on the loop's thread. Stop the loop and the server's loop before destroying it.
class LoadMonitor {
 public:
  LoadMonitor(EventLoop& loop, RpcClient& rpc, ScanEngine& engine, BackgroundBudget& budget,
              Callback<HostedReplicas()> describe_replicas);

  // Serves LoadRequest.
  void register_methods(RpcServer& server);
  // Of this node alone. Thread-safe.
  double get_latency_ratio() const { return own_latency_ratio_; }

 private:
  struct PeerReport {
    TimePoint time;
    double latency_ratio = 0;
  };

  void adjust_budget();
  void poll_peers();

  RpcClient& rpc_;
  ScanEngine& engine_;
  BackgroundBudget& budget_;
  Callback<HostedReplicas()> describe_replicas_;
  LatencyWindow latencies_;
  std::atomic<double> own_latency_ratio_ = 0;  // Zero without searches.
  double unscanned_share_ = 0;
  absl::flat_hash_map<std::string, PeerReport> peer_reports_;
};

}  // namespace driftless
