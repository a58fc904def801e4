// The connections over which one SearchDriver calls the nodes.
#pragma once

#include <deque>

#include "rpc/client.h"

namespace driftless {

// See SearchOptions::fan_out_thread_count.
class NodeConnections {
 public:
  // loop is the driver's, which makes the calls itself if thread_count is zero.
  NodeConnections(EventLoop& loop, const RpcCredentials& credentials, size_t thread_count);

  RpcClient& select_client(const std::string& address);
  void stop();

 private:
  struct IoThread {
    explicit IoThread(const RpcCredentials& credentials) : client(loop, credentials) {}

    EventLoop loop{"gateway-fan-out"};
    RpcClient client;
  };

  RpcClient local_client_;
  std::deque<IoThread> threads_;
};

}  // namespace driftless
