// The connections over which one SearchDriver calls the nodes.
#pragma once

#include <deque>

#include "rpc/client.h"

namespace driftless {

// In a wide cluster, sending a batch and decoding its replies would keep one thread busy for milliseconds. So
// further threads share that work there, at the cost of two hops for each call. See journal/one-tier.md.
class NodeConnections {
 public:
  // loop is the driver's. The further threads are used only if there are at least kMinThreadCount.
  NodeConnections(EventLoop& loop, const RpcCredentials& credentials, size_t thread_count);

  // node_count is that of the cluster.
  RpcClient& select_client(const std::string& address, size_t node_count);
  void stop();

 private:
  static constexpr size_t kMinThreadCount = 3;
  static constexpr size_t kMinWideNodeCount = 24;

  struct IoThread {
    explicit IoThread(const RpcCredentials& credentials) : client(loop, credentials) {}

    EventLoop loop{"gateway-fan-out"};
    RpcClient client;
  };

  RpcClient local_client_;
  std::deque<IoThread> threads_;
};

}  // namespace driftless
