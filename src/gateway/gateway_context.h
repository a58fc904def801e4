// What the parts of a gateway share.
#pragma once

#include <vector>

#include "common/concurrency/coroutine.h"
#include "common/concurrency/thread_pool.h"
#include "common/passages/filter.h"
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
  // For bodies that may hold a long filter, behind which the workers' answers and writes must not queue.
  ThreadPool& request_parser;
  // Both run on the cluster loop. Large writes on a shared connection would delay scans.
  RpcClient& read_client;
  RpcClient& write_client;
  DriftService& drift;
  TopologySource& topology_source;
};

// Texts up to this total size are embedded on an event loop, and larger ones by a worker.
inline constexpr size_t kMaxInlineEmbeddingBytes = size_t{192} << 10;

// Runs work on a thread of pool, or at once if that is null.
template <typename Work>
Task<std::invoke_result_t<Work>> run_work(ThreadPool* pool, Work work) {
  if (pool == nullptr) {
    co_return work();
  }
  co_return co_await await_callback<std::invoke_result_t<Work>>([&](auto on_done) {
    pool->submit([&work, on_done = std::move(on_done)]() mutable { on_done(work()); });
  });
}

// Runs work, which processes byte_count bytes, on a worker if it would occupy an event loop for too long.
template <typename Work>
Task<std::invoke_result_t<Work>> run_sized_work(const GatewayContext& context, size_t byte_count, Work work) {
  return run_work(byte_count > kMaxInlineEmbeddingBytes ? &context.workers : nullptr, std::move(work));
}

// The same for parsing a request that may hold a filter.
template <typename Work>
Task<std::invoke_result_t<Work>> run_request_parser(const GatewayContext& context, size_t body_bytes,
                                                    Work work) {
  return run_work(body_bytes > kMaxInlineFilterBytes ? &context.request_parser : nullptr, std::move(work));
}

}  // namespace driftless
