#include "gateway/search/node_connections.h"

#include "common/hash.h"

namespace driftless {

NodeConnections::NodeConnections(EventLoop& loop, const RpcCredentials& credentials, size_t thread_count)
    : local_client_(loop, credentials) {
  while (threads_.size() < thread_count) {
    threads_.emplace_back(credentials);
  }
}

RpcClient& NodeConnections::select_client(const std::string& address) {
  return threads_.empty() ? local_client_ : threads_[hash_bytes(address) % threads_.size()].client;
}

void NodeConnections::stop() {
  for (IoThread& thread : threads_) {
    thread.loop.stop();
  }
}

}  // namespace driftless
