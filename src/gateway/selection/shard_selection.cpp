#include "gateway/selection/shard_selection.h"

#include "embedding/phrases/text_conditions.h"
#include "gateway/routing/replica_call.h"

namespace driftless {
namespace {

// Reading texts takes longer than other selections. The limit stays below the 10 s for which a replaced text
// remains readable, and the grace period lets a node's refusal arrive.
constexpr std::chrono::milliseconds kTextReadLimit{8000};
constexpr std::chrono::milliseconds kTextReadGracePeriod{3000};
constexpr std::chrono::milliseconds kTextReadHedgeDelay{2000};

struct ShardQueue {
  uint32_t shard_count = 0;
  uint32_t next_shard = 0;
  size_t running_count = 0;
  Status status;
  Callback<void(Status)> on_done;
};

Task<> drain_queue(std::shared_ptr<ShardQueue> queue, const ShardVisitor& visit_shard) {
  while (queue->status && queue->next_shard < queue->shard_count) {
    const ShardId shard{queue->next_shard++};
    const Status status = co_await visit_shard(shard);
    if (queue->status) {
      queue->status = status;
    }
  }
  if (--queue->running_count == 0) {
    std::exchange(queue->on_done, nullptr)(queue->status);
  }
}

}  // namespace

Task<Result<proto::SelectResponse>> select_in_shard(const GatewayContext& context, ShardId shard,
                                                    const std::string& filter, const std::string& after_id,
                                                    uint32_t limit) {
  proto::SelectRequest request;
  request.set_shard(to_underlying(shard));
  request.set_space(to_underlying(context.topology_source.get_topology().value()->search_space));
  request.set_filter(filter);
  request.set_after_id(after_id);
  request.set_limit(limit);
  const bool reads_texts = has_text_conditions(filter);
  request.set_timeout_ms((reads_texts ? kTextReadLimit : kShardReadTimeout).count());
  co_return co_await call_any_replica<proto::SelectResponse>(
      context, shard, request,
      Clock::now() + (reads_texts ? kTextReadLimit + kTextReadGracePeriod : kShardReadTimeout),
      reads_texts ? kTextReadHedgeDelay : kShardReadHedgeDelay);
}

Task<Status> visit_shard_matches(const GatewayContext& context, ShardId shard, const std::string& filter,
                                 uint32_t page_size, const PageVisitor& visit_page) {
  for (std::string after_id;;) {
    const auto page = co_await select_in_shard(context, shard, filter, after_id, page_size);
    if (!page) {
      co_return tl::unexpected(page.error());
    }
    const Status status = co_await visit_page(shard, *page);
    if (!status || std::cmp_less(page->passages_size(), page_size)) {
      co_return status;
    }
    after_id = page->passages().rbegin()->id();
  }
}

Task<Status> visit_shards(const GatewayContext& context, size_t max_concurrency,
                          const ShardVisitor& visit_shard) {
  const auto executor = co_await boost::asio::this_coro::executor;
  co_return co_await await_callback<Status>([&](Callback<void(Status)> on_done) {
    const auto queue = std::make_shared<ShardQueue>();
    queue->shard_count = context.topology_source.get_shard_count();
    queue->running_count = std::min<size_t>(max_concurrency, queue->shard_count);
    queue->on_done = std::move(on_done);
    for (size_t remaining_count = queue->running_count; remaining_count > 0; --remaining_count) {
      spawn_task(executor, drain_queue(queue, visit_shard));
    }
  });
}

}  // namespace driftless
