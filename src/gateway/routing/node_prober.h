// Measures which nodes this gateway can reach, so that the controller can move the primary role off the
// others.
#pragma once

#include "common/concurrency/mutex.h"
#include "gateway/routing/topology_source.h"
#include "rpc/broadcast_call.h"

namespace driftless {

// Probes every node once a second, on connections of its own, where no request delays a probe.
// Thread-safe. The loop must stop before the prober is destroyed.
class NodeProber {
 public:
  NodeProber(EventLoop& loop, const RpcCredentials& credentials, const TopologySource& topology_source);

  void start();
  // Adds the result of the last round of probes.
  void add_to_report(proto::MemberReport& report) const;

 private:
  void probe_nodes();
  void record_replies(const RepliesByName<proto::NodeProbeResponse>& replies);

  EventLoop& loop_;
  RpcClient client_;
  const TopologySource& topology_source_;
  mutable Mutex mutex_;
  proto::ProbeReport report_ GUARDED_BY(mutex_);
};

}  // namespace driftless
