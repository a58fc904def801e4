// What the parts of a gateway share.
#pragma once

#include <vector>

#include "common/concurrency/coroutine.h"
#include "common/concurrency/thread_pool.h"
#include "drift/drift_service.h"
#include "gateway/routing/topology_source.h"
#include "rpc/client.h"

namespace driftless {

// Everything referred to outlives the parts, and its threads are stopped before the parts are destroyed.
struct GatewayContext {
  // Runs all calls to nodes, so that the number of messages does not grow with the number of threads.
  EventLoop& cluster_loop;
  // Indexed by ApiRequest::loop_index. With one thread, this is the cluster loop.
  std::vector<EventLoop*> http_loops;
  // For work of more than about a millisecond.
  ThreadPool& workers;
  // Both run on the cluster loop. Large writes on a shared connection would delay scans.
  RpcClient& read_client;
  RpcClient& write_client;
  DriftService& drift;
  TopologySource& topology_source;
};

// Texts up to this total size are embedded on an event loop, and larger ones by a worker.
inline constexpr size_t kMaxInlineEmbeddingBytes = size_t{192} << 10;

// Runs work, which processes byte_count bytes, on a worker if it would occupy an event loop for too long.
template <typename Work>
Task<std::invoke_result_t<Work>> run_sized_work(const GatewayContext& context, size_t byte_count, Work work) {
  if (byte_count <= kMaxInlineEmbeddingBytes) {
    co_return work();
  }
  co_return co_await await_callback<std::invoke_result_t<Work>>([&](auto on_done) {
    context.workers.submit([&work, on_done = std::move(on_done)]() mutable { on_done(work()); });
  });
}

}  // namespace driftless
