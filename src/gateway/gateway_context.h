// What the parts of a gateway share.
#pragma once

#include "common/concurrency/work_queue.h"
#include "drift/drift_service.h"
#include "gateway/limits/request_scope.h"
#include "gateway/routing/topology_source.h"
#include "gateway/write/write_failures.h"
#include "query/filter.h"
#include "rpc/client.h"

namespace driftless {

class SchemaCache;
class ViewStore;

// Everything referred to outlives the parts, and its threads are stopped before the parts are destroyed.
struct GatewayContext {
  // Runs the searches' calls to nodes, so that the number of messages does not grow with the number of
  // threads. With one thread, it serves HTTP too.
  EventLoop& search_loop;
  // Runs all other requests and their calls, at a lower priority, so that none of them delays a search.
  EventLoop& cluster_loop;
  // For work of more than about a millisecond.
  WorkQueue& workers;
  // For the large answers of searches, which must not wait until a worker has parsed a large body.
  WorkQueue& search_workers;
  RpcClient& search_client;  // Runs on the search loop.
  // Both run on the cluster loop. Reads and writes do not wait for each other's large messages.
  RpcClient& replica_client;
  RpcClient& write_client;
  DriftService& drift;
  TopologySource& topology_source;
  ViewStore& view_store;
  SchemaCache& schema_cache;
  std::shared_ptr<WriteFailures> write_failures = std::make_shared<WriteFailures>();
  // See gateway/changes/document_field_announcement.h. Used on the cluster loop.
  mutable bool is_announcing_document_field = false;
};

// Texts up to this total size are embedded on an event loop, and larger ones by a worker.
inline constexpr size_t kMaxInlineEmbeddingBytes = size_t{192} << 10;

// Runs work on a thread of queue, in the request's flow, or at once if queue is null. Queued work that
// returns a Result is skipped if the client has disconnected meanwhile.
template <typename Work>
Task<std::invoke_result_t<Work>> run_work(WorkQueue* queue, Work work) {
  using Value = std::invoke_result_t<Work>;
  if (queue == nullptr) {
    co_return work();
  }
  const TaskExecutor executor = co_await boost::asio::this_coro::executor;
  const RequestScope* scope = find_request_scope(executor);
  co_return co_await run_in_flow(queue, scope == nullptr ? FlowId::kDefault : scope->flow, [&]() -> Value {
    if constexpr (std::is_constructible_v<Value, tl::unexpected<Error>>) {
      DRIFTLESS_RETURN_IF_ERROR(check_client_connected(executor));
    }
    return work();
  });
}

// Runs work, which processes byte_count bytes, on a worker if it would occupy an event loop for too long.
template <typename Work>
Task<std::invoke_result_t<Work>> run_sized_work(const GatewayContext& context, size_t byte_count, Work work) {
  WorkQueue& queue = context.cluster_loop.is_current_thread() ? context.workers : context.search_workers;
  return run_work(byte_count > kMaxInlineEmbeddingBytes ? &queue : nullptr, std::move(work));
}

// The same for parsing a request that may hold a filter.
template <typename Work>
Task<std::invoke_result_t<Work>> run_request_parser(const GatewayContext& context, size_t body_bytes,
                                                    Work work) {
  return run_work(body_bytes > kMaxInlineFilterBytes ? &context.workers : nullptr, std::move(work));
}

}  // namespace driftless
