// Sends the replication messages of all shards, in one batch per peer.
#pragma once

#include <map>
#include <string>

#include "membership/cluster_view.h"
#include "replication/replica_actions.h"
#include "rpc/client.h"

namespace driftless {

// Used on the loop's thread only. Log entries have a connection of their own, so that read fences and
// acknowledgements do not queue behind them.
class PeerLinks {
 public:
  PeerLinks(EventLoop& loop, std::string node_name, const RpcCredentials& credentials)
      : node_name_(std::move(node_name)),
        appends_{RpcClient(loop, credentials)},
        signals_{RpcClient(loop, credentials)} {}

  void enqueue(OutgoingMessage outgoing);
  // Sends what has been enqueued. Drops the messages to nodes that the view lacks.
  void flush(const ClusterView& view);

 private:
  struct Lane {
    RpcClient client;
    std::map<std::string, std::vector<proto::ReplicationMessage>> pending;  // By node name.
  };
  void flush_lane(Lane& lane, const ClusterView& view);

  std::string node_name_;
  Lane appends_;
  Lane signals_;
};

}  // namespace driftless
